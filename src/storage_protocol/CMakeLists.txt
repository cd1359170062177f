tusker_library(storage_protocol DEPENDS page rpc lz4 zstd)
