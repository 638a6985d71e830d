shardnat_add_library(load_checker DEPENDS shardnat::load_record TEST_DEPENDS shardnat::load_testing)
