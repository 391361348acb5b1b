find_library(LIBEVENT_EXTRA_ARCHIVE libevent_extra.a REQUIRED)
find_library(LIBEVENT_CORE_ARCHIVE libevent_core.a REQUIRED)

# The page is one document, so that every request carries the token. It is compiled in as a string literal.
file(GLOB page_files page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
file(READ page/style.css style)
foreach(name elements charts jobs group main)
  file(READ page/${name}.js ${name}_script)
endforeach()
file(READ page/index.html template)
string(CONFIGURE "${template}" page @ONLY)
file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/generated/dashboard/page.inc CONTENT "R\"page(@page@)page\"" @ONLY)

add_handoff_library(dashboard handoff_net handoff_protocol ${LIBEVENT_EXTRA_ARCHIVE} ${LIBEVENT_CORE_ARCHIVE})
