tusker_library(archive DEPENDS storage_protocol lz4)
