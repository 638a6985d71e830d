find_package(CLI11 REQUIRED GLOBAL)
shardnat_add_library(cli DEPENDS shardnat::admin CLI11::CLI11)
add_subdirectory(commands)
