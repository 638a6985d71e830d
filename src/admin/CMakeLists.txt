find_package(CURL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
shardnat_add_library(admin DEPENDS shardnat::os CURL::libcurl nlohmann_json::nlohmann_json
                     PkgConfig::httplib)
add_subdirectory(handlers)
