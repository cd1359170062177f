find_package(PostgreSQL REQUIRED)
tusker_library(bench DEPENDS admin pgwire jemalloc PostgreSQL::PostgreSQL)
