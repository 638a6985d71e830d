add_executable(etcd_grants EXCLUDE_FROM_ALL main.cc)
target_link_libraries(etcd_grants PRIVATE shardnat::etcd)
