tusker_library(simulation DEPENDS autoscaler storage transaction volume PROGRAM simulate)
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
  # Under a sanitizer it takes far longer than any other test, so it runs in six shards, which start first.
  set_tests_properties(simulation_test PROPERTIES COST 1000 ENVIRONMENT "GTEST_TOTAL_SHARDS=6;GTEST_SHARD_INDEX=0")
  foreach(index 1 2 3 4 5)
    add_test(NAME simulation_test_${index} COMMAND simulation_test)
    set_tests_properties(simulation_test_${index} PROPERTIES COST 1000
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=6;GTEST_SHARD_INDEX=${index}")
  endforeach()
endif()

tusker_enable_mutations(simulation autoscaler memory storage storage_protocol volume buffer transaction)
