tusker_library(resizing DEPENDS autoscaler btree control sql_catalog TEST_DEPENDS buffer_testing)

# The sanitizers bring their own allocator. The archive, unlike the shared object, needs no relocations.
if(NOT TUSKER_SANITIZER)
  find_library(JEMALLOC_ARCHIVE libjemalloc.a REQUIRED)
  target_link_libraries(resizing PUBLIC ${JEMALLOC_ARCHIVE})
  target_compile_definitions(resizing PRIVATE TUSKER_HAS_JEMALLOC)
endif()
