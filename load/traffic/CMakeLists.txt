shardnat_add_library(load_traffic DEPENDS shardnat::load_record
                     TEST_DEPENDS shardnat::load_testing shardnat::packet_testing)
