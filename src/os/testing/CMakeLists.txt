shardnat_add_library(os_testing DEPENDS shardnat::os)
