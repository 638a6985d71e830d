shardnat_add_library(quota DEPENDS shardnat::base shardnat::replication)
