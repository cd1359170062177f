tusker_library(sql_functions DEPENDS sql_types libcrypt.a)
