shardnat_add_library(packet DEPENDS shardnat::base TEST_DEPENDS shardnat::packet_testing)
add_subdirectory(testing)
