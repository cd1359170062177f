tusker_library(storage DEPENDS storage_protocol rpc service PROGRAM tusker-storage)
