shardnat_add_library(load_command DEPENDS shardnat::load_faults shardnat::load_report)
