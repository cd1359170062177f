tusker_library(sql_copy DEPENDS sql_executor sql_table)
