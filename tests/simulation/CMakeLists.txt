tusker_library(simulation DEPENDS autoscaler storage transaction volume PROGRAM simulate TEST_SHARDS 12)
# The rest of src/compute needs threads and SQL.
target_sources(simulation PRIVATE ${PROJECT_SOURCE_DIR}/src/compute/fiber_budget.cc
               ${PROJECT_SOURCE_DIR}/src/compute/connection_state.cc)

if(TARGET simulation_test)
  file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/formats/format_1.tar.xz
       DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/format_1 PATTERNS "*/storage-1/data/*")
  # This archive has storage format 2.
  file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/formats/format_3.tar.xz
       DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/format_2 PATTERNS "*/storage-1/data/*" "*/storage-2/data/*")
  set_source_files_properties(stored_state_test.cc PROPERTIES COMPILE_DEFINITIONS
      TUSKER_FORMATS_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
endif()

tusker_enable_mutations(simulation autoscaler memory storage storage_protocol volume buffer transaction)
