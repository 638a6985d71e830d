pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)
shardnat_add_library(config DEPENDS shardnat::base shardnat::os PkgConfig::tomlplusplus)
