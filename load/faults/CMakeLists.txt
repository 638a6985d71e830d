shardnat_add_library(load_faults DEPENDS shardnat::load_deployment)
