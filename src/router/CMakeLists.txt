shardnat_add_library(router DEPENDS shardnat::wire)
