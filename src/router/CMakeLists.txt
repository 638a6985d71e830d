shardnat_add_library(router DEPENDS shardnat::placement shardnat::wire)
