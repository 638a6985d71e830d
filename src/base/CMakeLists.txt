pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
shardnat_add_library(base DEPENDS absl::btree absl::flat_hash_map absl::flat_hash_set
                     absl::inlined_vector absl::status absl::statusor absl::strings absl::time
                     fmt::fmt PkgConfig::sodium)
