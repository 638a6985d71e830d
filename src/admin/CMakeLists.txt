find_package(CURL REQUIRED)
find_package(Boost 1.74 CONFIG REQUIRED GLOBAL)
find_package(OpenSSL REQUIRED GLOBAL)
shardnat_add_library(admin DEPENDS shardnat::os CURL::libcurl nlohmann_json::nlohmann_json
                     Boost::headers OpenSSL::SSL)
add_subdirectory(handlers)
