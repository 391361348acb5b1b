# What `cmake --install` and the Debian package contain, besides the program.
include(GNUInstallDirs)

install(DIRECTORY examples packaging/slurm DESTINATION ${CMAKE_INSTALL_DATADIR}/handoff USE_SOURCE_PERMISSIONS
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES README.md CHANGELOG.md ${CMAKE_BINARY_DIR}/NOTICES DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN "*.service")
install(FILES packaging/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME handoff.conf)
install(DIRECTORY python/handoff DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
install(PROGRAMS packaging/handoff-wdl TYPE BIN)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The handoff developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "task scheduler that hands files from worker to worker")
set(CPACK_PACKAGE_DESCRIPTION "Runs graphs of commands on a cluster without a shared file system.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
# apt would install a recommended etcd-server, which starts a system-wide etcd without authentication.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, python3, bwa, samtools, bcftools")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/packaging/debian/*)
include(CPack)
