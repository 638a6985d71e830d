shardnat_add_library(host DEPENDS shardnat::placement shardnat::tunnel shardnat::wire
                     TEST_DEPENDS shardnat::fastpath_testing shardnat::packet_testing
                                  shardnat::wire_testing)
add_subdirectory(kernel)
