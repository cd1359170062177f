# What `cmake --install` copies besides the programs, and the Debian package.

# The units name the programs by absolute path, so they are generated once the prefix is final.
foreach(unit storage controller agent gateway@)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/tusker-${unit}.service)
  install(CODE "configure_file(\"${CMAKE_CURRENT_SOURCE_DIR}/systemd/tusker-${unit}.service.in\" \"${output}\" @ONLY)")
  install(FILES ${output} DESTINATION lib/systemd/system)
endforeach()

install(DIRECTORY dashboards examples ${PROJECT_SOURCE_DIR}/docs DESTINATION share/tusker)
install(FILES alerts.yml DESTINATION share/tusker/examples)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/tusker)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Tusker maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "transactional database that resizes in place")
set(CPACK_PACKAGE_DESCRIPTION
    "Tusker speaks PostgreSQL's protocol. Each database grows and shrinks its CPU
and memory while clients stay connected, and commits on four of six storage
nodes. The programs need an x86-64-v3 processor.")
set(CPACK_STRIP_FILES ON)
# With a staging directory, the prefix that the units see is /usr.
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, ca-certificates, tzdata")
# Only `tusker up` and the machines of the control plane need etcd.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, postgresql-client")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
