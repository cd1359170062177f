# Compiler and linker settings for every target.

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
  set(CMAKE_C_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()

# -ffp-contract=off keeps floating-point results equal to PostgreSQL's, which does not fuse operations.
add_compile_options(-march=x86-64-v3 -ffp-contract=off -fno-omit-frame-pointer -ffunction-sections
                    -Wall -Wextra -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports these inside libstdc++ for correct code.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-array-bounds -Wno-stringop-overflow
                      -Wno-stringop-overread)
else()
  # Clang builds only the fuzzers, whose sources GCC also compiles with warnings as errors.
  add_compile_options(-Wno-error -Wno-delete-non-abstract-non-virtual-dtor)
endif()
add_link_options(-fuse-ld=mold -Wl,--gc-sections -Wl,--as-needed)

if(TUSKER_SANITIZER)
  add_compile_options(-fsanitize=${TUSKER_SANITIZER} -fno-sanitize-recover=all -O1 -g1)
  add_link_options(-fsanitize=${TUSKER_SANITIZER})
else()
  # Without relocations, the thousands of compute processes on a host share all of their read-only data.
  add_compile_options(-O2 -g1 -fno-pie)
  add_link_options(-no-pie)
endif()
