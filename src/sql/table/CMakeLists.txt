tusker_library(sql_table DEPENDS sql_expression sql_binder sql_catalog transaction memory io)
