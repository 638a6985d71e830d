shardnat_add_library(admin_handlers DEPENDS shardnat::admin shardnat::metrics shardnat::server)
target_compile_definitions(shardnat_admin_handlers PRIVATE SHARDNAT_VERSION="${PROJECT_VERSION}")
