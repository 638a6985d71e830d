shardnat_add_library(flowlog DEPENDS shardnat::io shardnat::nat shardnat::os shardnat::store
                             Threads::Threads nlohmann_json::nlohmann_json
                     TEST_DEPENDS shardnat::os_testing)
if(BUILD_TESTING)
  add_subdirectory(benchmark)
endif()
