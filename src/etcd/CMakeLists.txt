find_package(CURL REQUIRED GLOBAL)
shardnat_add_library(etcd DEPENDS shardnat::os shardnat::store CURL::libcurl
                     nlohmann_json::nlohmann_json Threads::Threads
                     TEST_DEPENDS shardnat::store_testing)
