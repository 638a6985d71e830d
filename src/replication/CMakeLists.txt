shardnat_add_library(replication DEPENDS shardnat::base shardnat::store)
