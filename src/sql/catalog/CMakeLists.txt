tusker_library(sql_catalog DEPENDS sql_functions abseil)
