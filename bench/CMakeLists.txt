add_subdirectory(generator)
add_subdirectory(spinner)
add_subdirectory(switch)
