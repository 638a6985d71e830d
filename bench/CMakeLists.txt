add_subdirectory(spinner)
add_subdirectory(switch)
add_subdirectory(generator)
