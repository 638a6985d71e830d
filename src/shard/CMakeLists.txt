shardnat_add_library(shard DEPENDS shardnat::fabric shardnat::fastpath shardnat::placement shardnat::replication
                                   shardnat::policy shardnat::slice shardnat::store shardnat::wire
                     TEST_DEPENDS shardnat::fastpath_testing shardnat::store_testing)
add_subdirectory(benchmark)
