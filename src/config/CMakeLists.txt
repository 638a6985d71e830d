pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)
shardnat_add_library(config DEPENDS shardnat::host shardnat::io shardnat::os shardnat::replication
                     shardnat::etcd shardnat::nat shardnat::router shardnat::upstream PkgConfig::tomlplusplus)
