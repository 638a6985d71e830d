find_package(CLI11 REQUIRED GLOBAL)
shardnat_add_library(cli DEPENDS shardnat::base CLI11::CLI11 nlohmann_json::nlohmann_json)
add_subdirectory(commands)
