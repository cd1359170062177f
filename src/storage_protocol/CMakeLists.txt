tusker_library(storage_protocol DEPENDS page rpc)
