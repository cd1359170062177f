find_package(PostgreSQL REQUIRED)
tusker_library(bench DEPENDS admin jemalloc PostgreSQL::PostgreSQL)
