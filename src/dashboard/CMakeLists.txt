shardnat_add_library(dashboard DEPENDS shardnat::admin shardnat::operations)

# The page is compiled into the binary.
foreach(extension html css js)
  file(READ page/dashboard.${extension} dashboard_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/dashboard.${extension})
endforeach()
configure_file(assets.h.in "${PROJECT_BINARY_DIR}/generated/dashboard/assets.h" @ONLY)
