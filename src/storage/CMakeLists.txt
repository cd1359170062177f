tusker_library(storage DEPENDS storage_protocol rpc service PROGRAM tusker-storage)
target_link_libraries(tusker-storage PRIVATE jemalloc)
