shardnat_add_library(tunnel DEPENDS shardnat::wire TEST_DEPENDS shardnat::packet_testing)
