cmake_minimum_required(VERSION 3.25)
project(tusker VERSION 0.3.0 LANGUAGES C CXX)

option(TUSKER_BUILD_TESTS "Build the unit tests and microbenchmarks" ON)
set(TUSKER_SANITIZER "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
add_custom_target(programs)

# A directory may depend only on those before it.
set(TUSKER_DIRECTORIES
    src/common src/io src/rpc src/service src/memory src/page src/storage_protocol src/archive src/storage
    src/volume src/buffer src/btree src/transaction src/pgwire
    src/sql/types src/sql/functions src/sql/parser src/sql/catalog src/sql/binder src/sql/expression
    src/sql/table src/sql/system src/sql/planner src/sql/executor src/sql/plpgsql
    src/sql/copy src/sql/ddl src/sql/session
    src/control src/autoscaler src/resizing src/compute src/gateway src/agent src/controller
    src/admin bench src/cli tests/simulation tests/fleet_simulation tests/session_simulation tests/fuzz)
foreach(directory IN LISTS TUSKER_DIRECTORIES)
  add_subdirectory(${directory})
endforeach()
add_subdirectory(packaging)
