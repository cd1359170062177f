# Third-party libraries that more than one directory uses. All come from Debian 12 (scripts/packages.txt).

find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS context)
find_package(OpenSSL REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)

# Abseil is linked statically: its 80 shared objects would cost each compute process private pages.
find_library(ABSEIL_BASE_ARCHIVE libabsl_base.a REQUIRED)
cmake_path(GET ABSEIL_BASE_ARCHIVE PARENT_PATH abseil_directory)
file(GLOB abseil_archives ${abseil_directory}/libabsl_*.a)
add_library(abseil INTERFACE)
target_link_libraries(abseil INTERFACE ${abseil_archives})

# The sanitizers bring their own allocator. The archive, unlike the shared object, needs no relocations.
add_library(jemalloc INTERFACE)
if(NOT TUSKER_SANITIZER)
  find_library(JEMALLOC_ARCHIVE libjemalloc.a REQUIRED)
  target_link_libraries(jemalloc INTERFACE ${JEMALLOC_ARCHIVE})
  target_compile_definitions(jemalloc INTERFACE TUSKER_HAS_JEMALLOC)
endif()

if(TUSKER_BUILD_TESTS)
  find_package(GTest REQUIRED)
  find_package(benchmark REQUIRED)
  enable_testing()
endif()
