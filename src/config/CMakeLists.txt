pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)
shardnat_add_library(config DEPENDS shardnat::etcd shardnat::fabric shardnat::flowlog
                     shardnat::host shardnat::io shardnat::os shardnat::shard
                     shardnat::usage PkgConfig::tomlplusplus)
