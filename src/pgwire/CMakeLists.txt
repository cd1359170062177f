tusker_library(pgwire DEPENDS rpc)
