tusker_library(archive DEPENDS storage_protocol service curl expat lz4)
