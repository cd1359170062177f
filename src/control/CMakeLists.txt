tusker_library(control DEPENDS rpc storage_protocol pgwire)
