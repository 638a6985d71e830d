shardnat_add_library(wire DEPENDS shardnat::packet TEST_DEPENDS shardnat::wire_testing)
add_subdirectory(testing)
