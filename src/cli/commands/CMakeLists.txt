shardnat_add_library(commands DEPENDS shardnat::admin_handlers shardnat::cli shardnat::cluster
                     shardnat::dashboard)

add_executable(shardnat main.cc)
target_link_libraries(shardnat PRIVATE shardnat::commands shardnat::load_command)
target_compile_definitions(shardnat PRIVATE SHARDNAT_VERSION="${PROJECT_VERSION}")
install(TARGETS shardnat)
