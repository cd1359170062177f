tusker_library(volume DEPENDS storage_protocol memory rpc)
# Not TEST_DEPENDS, which would link the storage node into the tests of every later directory.
foreach(program volume_test volume_benchmark)
  if(TARGET ${program})
    target_link_libraries(${program} PRIVATE storage_testing)
  endif()
endforeach()
