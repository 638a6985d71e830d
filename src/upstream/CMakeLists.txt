shardnat_add_library(upstream DEPENDS shardnat::wire)
