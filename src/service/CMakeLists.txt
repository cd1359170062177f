tusker_library(service DEPENDS rpc prometheus-cpp-core)
set_source_files_properties(program.cc PROPERTIES COMPILE_DEFINITIONS TUSKER_VERSION="${PROJECT_VERSION}")
