shardnat_add_library(store DEPENDS shardnat::base shardnat::placement)
