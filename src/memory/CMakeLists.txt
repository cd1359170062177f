tusker_library(memory DEPENDS io)
