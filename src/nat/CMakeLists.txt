shardnat_add_library(nat DEPENDS shardnat::packet TEST_DEPENDS shardnat::packet_testing)
