shardnat_add_library(load_testing DEPENDS shardnat::load_traffic)
