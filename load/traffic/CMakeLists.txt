shardnat_add_library(load_traffic DEPENDS shardnat::load_record)
