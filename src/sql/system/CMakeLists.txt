tusker_library(sql_system DEPENDS sql_catalog sql_parser)
