shardnat_add_library(load_report DEPENDS shardnat::cli shardnat::load_checker)
