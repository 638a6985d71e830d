shardnat_add_library(operations DEPENDS shardnat::admin shardnat::config shardnat::etcd
                     shardnat::flowlog shardnat::slice shardnat::store shardnat::wire
                     shardnat::policy shardnat::usage)
