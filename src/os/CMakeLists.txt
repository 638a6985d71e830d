shardnat_add_library(os DEPENDS shardnat::io)
