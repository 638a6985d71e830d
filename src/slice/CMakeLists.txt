shardnat_add_library(slice
  DEPENDS shardnat::nat shardnat::placement shardnat::quota shardnat::replication shardnat::store
          shardnat::wire
  TEST_DEPENDS shardnat::packet_testing)
