shardnat_add_library(seeds DEPENDS shardnat::sim)
add_executable(shardnat-sim main.cc)
target_link_libraries(shardnat-sim PRIVATE shardnat::os shardnat::seeds CLI11::CLI11)
add_test(NAME simulator_seeds COMMAND shardnat-sim --count 400)
