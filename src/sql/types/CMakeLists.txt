tusker_library(sql_types DEPENDS memory gmp libpg_query.a libexpat.a)

# For the keyword table of libpg_query, whose package lacks these headers.
find_path(POSTGRESQL_SERVER_HEADERS postgres.h PATHS /usr/include/postgresql/15/server NO_DEFAULT_PATH REQUIRED)
target_include_directories(sql_types SYSTEM PRIVATE ${POSTGRESQL_SERVER_HEADERS})
