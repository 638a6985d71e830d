shardnat_add_library(load_deployment DEPENDS shardnat::cluster shardnat::load_driver)
