tusker_library(storage DEPENDS archive storage_protocol rpc service lz4 zstd PROGRAM tusker-storage)
target_link_libraries(tusker-storage PRIVATE jemalloc)
