tusker_library(sql_parser DEPENDS common io memory libpg_query.a)
