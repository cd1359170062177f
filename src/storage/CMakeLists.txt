tusker_library(storage DEPENDS archive storage_protocol rpc service PROGRAM tusker-storage)
target_link_libraries(tusker-storage PRIVATE jemalloc)
