pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
shardnat_add_library(metrics DEPENDS nlohmann_json::nlohmann_json PkgConfig::prometheus)
