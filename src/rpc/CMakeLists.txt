tusker_library(rpc DEPENDS io)
