shardnat_add_library(nat DEPENDS shardnat::packet shardnat::tunnel TEST_DEPENDS shardnat::nat_testing)
add_subdirectory(testing)
add_subdirectory(benchmark)
