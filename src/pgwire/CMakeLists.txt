tusker_library(pgwire DEPENDS rpc lz4)
