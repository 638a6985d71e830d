add_subdirectory(workload)
add_subdirectory(record)
add_subdirectory(traffic)
add_subdirectory(checker)
