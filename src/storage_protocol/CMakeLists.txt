tusker_library(storage_protocol DEPENDS common page)
