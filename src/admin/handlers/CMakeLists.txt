shardnat_add_library(admin_handlers DEPENDS shardnat::admin shardnat::metrics shardnat::server)
