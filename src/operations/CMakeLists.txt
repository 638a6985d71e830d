shardnat_add_library(operations DEPENDS shardnat::os nlohmann_json::nlohmann_json)
