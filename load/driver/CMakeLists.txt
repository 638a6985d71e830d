shardnat_add_library(load_driver DEPENDS shardnat::host shardnat::io shardnat::load_traffic
                     shardnat::os shardnat::upstream)
