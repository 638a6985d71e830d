shardnat_add_library(scale DEPENDS shardnat::sim)
add_executable(shardnat-sim-scale main.cc)
target_link_libraries(shardnat-sim-scale PRIVATE shardnat::scale CLI11::CLI11)
