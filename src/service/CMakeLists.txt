tusker_library(service DEPENDS rpc prometheus-cpp-core)
