shardnat_add_library(server DEPENDS shardnat::config shardnat::io shardnat::os shardnat::xdp
                     spdlog::spdlog TEST_DEPENDS shardnat::os_testing)
