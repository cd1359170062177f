tusker_library(sql_ddl DEPENDS sql_executor sql_table)
