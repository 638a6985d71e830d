pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)
shardnat_add_library(cluster DEPENDS shardnat::operations PkgConfig::tomlplusplus)
