shardnat_add_library(store_testing DEPENDS shardnat::store)
