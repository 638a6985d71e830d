shardnat_add_library(slice
  DEPENDS shardnat::nat shardnat::placement shardnat::quota shardnat::replication shardnat::store
          shardnat::wire
  TEST_DEPENDS shardnat::slice_testing)
add_subdirectory(testing)
add_subdirectory(benchmark)
