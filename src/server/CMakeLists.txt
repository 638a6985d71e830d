pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
shardnat_add_library(server DEPENDS absl::leak_check shardnat::config shardnat::fabric_kernel
                     shardnat::fastpath_kernel shardnat::host_kernel
                     shardnat::io shardnat::os shardnat::usage
                     spdlog::spdlog PkgConfig::systemd TEST_DEPENDS shardnat::os_testing)
