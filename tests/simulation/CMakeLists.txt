tusker_library(simulation DEPENDS storage transaction volume PROGRAM simulate)

if(TARGET simulation_test)
  file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/formats/format_1.tar.xz
       DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/format_1 PATTERNS "*/storage-1/data/*")
  set_source_files_properties(stored_state_test.cc PROPERTIES COMPILE_DEFINITIONS
      TUSKER_FORMAT_1_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/format_1/nodes/storage-1/data")
endif()

# The product's files that have a mutation are compiled again with it. This library precedes theirs on the link line,
# so the linker takes these copies.
file(GLOB_RECURSE product_sources ${PROJECT_SOURCE_DIR}/src/*.cc)
foreach(source IN LISTS product_sources)
  file(STRINGS ${source} mutation_lines REGEX "IsMutationEnabled" LIMIT_COUNT 1)
  if(mutation_lines)
    target_sources(simulation PRIVATE ${source})
  endif()
endforeach()
target_compile_definitions(simulation PRIVATE TUSKER_HAS_MUTATIONS)
