add_executable(flowlog_benchmark EXCLUDE_FROM_ALL main.cc)
target_link_libraries(flowlog_benchmark PRIVATE shardnat::flowlog)
