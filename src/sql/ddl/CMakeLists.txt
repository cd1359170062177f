tusker_library(sql_ddl DEPENDS sql_plpgsql sql_executor sql_table pgwire)
