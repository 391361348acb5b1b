cmake_minimum_required(VERSION 3.24)
project(handoff VERSION 0.6.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
set(HANDOFF_SANITIZER "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")

include(cmake/dependencies.cmake)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
include_directories(src)
include_directories(SYSTEM ${CMAKE_BINARY_DIR}/generated)

# Builds the .cc and .proto files of the current directory as handoff_NAME. Further arguments are its dependencies.
function(add_handoff_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  foreach(schema ${schemas})
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
    string(REGEX REPLACE "proto$" "pb" stem ${CMAKE_BINARY_DIR}/generated/${stem})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${CMAKE_BINARY_DIR}/generated ${schema}
      DEPENDS ${schemas})
    list(APPEND sources ${stem}.cc)
  endforeach()
  add_library(handoff_${name} STATIC ${sources})
  target_link_libraries(handoff_${name} PUBLIC handoff_dependencies ${ARGN})
endfunction()

include(cmake/testing.cmake)

file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/generated)
enable_testing()
file(GLOB product_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt)
file(GLOB development_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt tests/unit/*/CMakeLists.txt bench/*/CMakeLists.txt)
foreach(list_file ${product_lists} ${development_lists})
  get_filename_component(directory ${list_file} DIRECTORY)
  add_subdirectory(${directory})
endforeach()

include(cmake/packaging.cmake)
