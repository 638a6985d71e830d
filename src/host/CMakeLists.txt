shardnat_add_library(host DEPENDS shardnat::wire)
