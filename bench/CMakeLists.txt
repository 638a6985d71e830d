add_subdirectory(spinner)
add_subdirectory(switch)
add_subdirectory(generator)
add_subdirectory(vm_traffic)
