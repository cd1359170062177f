tusker_library(archive DEPENDS storage_protocol service expat lz4)
