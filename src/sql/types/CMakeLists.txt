tusker_library(sql_types DEPENDS memory gmp)
