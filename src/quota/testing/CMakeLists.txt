shardnat_add_library(quota_testing DEPENDS shardnat::replication)
