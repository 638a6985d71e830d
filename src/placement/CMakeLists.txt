shardnat_add_library(placement DEPENDS shardnat::base)
