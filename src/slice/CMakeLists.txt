shardnat_add_library(slice
  DEPENDS shardnat::fastpath shardnat::nat shardnat::placement shardnat::quota shardnat::replication shardnat::store
          shardnat::wire
  TEST_DEPENDS shardnat::fastpath_testing shardnat::slice_testing)
add_subdirectory(testing)
add_subdirectory(benchmark)
