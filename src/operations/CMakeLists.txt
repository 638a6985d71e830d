shardnat_add_library(operations DEPENDS shardnat::admin shardnat::config shardnat::etcd
                     shardnat::store shardnat::wire)
