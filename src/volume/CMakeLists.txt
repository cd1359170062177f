tusker_library(volume DEPENDS storage_protocol memory)
