install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME shardnat.conf)
install(FILES sysctl.conf DESTINATION lib/sysctl.d RENAME 60-shardnat.conf)
install(FILES shardnat.1 DESTINATION "${CMAKE_INSTALL_MANDIR}/man1")
install(DIRECTORY examples DESTINATION "${CMAKE_INSTALL_DATADIR}/shardnat")
install(FILES monitoring/alerts.yml monitoring/grafana-dashboard.json
        DESTINATION "${CMAKE_INSTALL_DATADIR}/shardnat/monitoring")
# The documents keep their layout, so that their relative links work.
install(FILES ../README.md ../CHANGELOG.md TYPE DOC)
install(DIRECTORY ../docs ../journal ../workloads TYPE DOC)
install(DIRECTORY examples DESTINATION "${CMAKE_INSTALL_DOCDIR}/deploy")

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "shardnat maintainers <shardnat@example.com>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "sharded egress NAT with replicated sessions")
set(CPACK_PACKAGE_DESCRIPTION
    "Carries the outbound connections of tenant VMs, and keeps them up while\nshards crash, pause, drain and are added.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "iproute2, nftables, passwd")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "bird2, etcd-server, ethtool")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS prometheus)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA "${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst"
                                       "${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm")
include(CPack)
