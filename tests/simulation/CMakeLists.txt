tusker_library(simulation DEPENDS storage transaction volume PROGRAM simulate)
# The rest of src/compute needs threads and SQL.
target_sources(simulation PRIVATE ${PROJECT_SOURCE_DIR}/src/compute/fiber_budget.cc
               ${PROJECT_SOURCE_DIR}/src/compute/connection_state.cc)

if(TARGET simulation_test)
  file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/formats/format_1.tar.xz
       DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/format_1 PATTERNS "*/storage-1/data/*")
  set_source_files_properties(stored_state_test.cc PROPERTIES COMPILE_DEFINITIONS
      TUSKER_FORMAT_1_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/format_1/nodes/storage-1/data")
  # Under a sanitizer it takes twice as long as any other test, so it runs in three shards.
  set_tests_properties(simulation_test PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=3;GTEST_SHARD_INDEX=0")
  foreach(index 1 2)
    add_test(NAME simulation_test_${index} COMMAND simulation_test)
    set_tests_properties(simulation_test_${index} PROPERTIES
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=3;GTEST_SHARD_INDEX=${index}")
  endforeach()
  # The directed schedules of storage again, in format 3. Some others of NodeLimitsTest fill a disk
  # with compressible pages, or damage a page file by its name.
  if(NOT TUSKER_SANITIZER)
    string(JOIN : run_file_tests Archiver* CatchUp* CopyIntegrity* DiskOutage* StorageFault*
                NodeLimitsTest.*SpaceOfADrop* NodeLimitsTest.FreedPages* NodeLimitsTest.TheStoredSize*)
    add_test(NAME simulation_test_run_files COMMAND simulation_test --gtest_filter=${run_file_tests})
    set_tests_properties(simulation_test_run_files PROPERTIES ENVIRONMENT TUSKER_SIMULATE_RUN_FILES=1)
  endif()
endif()

tusker_enable_mutations(simulation memory storage volume buffer transaction)
