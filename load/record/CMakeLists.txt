shardnat_add_library(load_record DEPENDS shardnat::load_workload shardnat::os nlohmann_json::nlohmann_json)
