shardnat_add_library(cluster DEPENDS shardnat::operations)
