find_package(PostgreSQL REQUIRED)
tusker_library(gateway DEPENDS control service PostgreSQL::PostgreSQL PROGRAM tusker-gateway)
