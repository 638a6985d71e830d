shardnat_add_library(slice_testing
  DEPENDS shardnat::packet_testing shardnat::quota_testing shardnat::slice)
