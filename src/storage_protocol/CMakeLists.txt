tusker_library(storage_protocol DEPENDS rpc)
