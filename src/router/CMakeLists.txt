shardnat_add_library(router DEPENDS shardnat::placement shardnat::wire
                     TEST_DEPENDS shardnat::router_testing)
add_subdirectory(testing)
