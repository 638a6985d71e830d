shardnat_add_library(host DEPENDS shardnat::placement shardnat::wire)
