tusker_library(sql_parser DEPENDS common io memory libpg_query.a)

find_path(POSTGRESQL_SERVER_HEADERS postgres.h PATHS /usr/include/postgresql/15/server NO_DEFAULT_PATH REQUIRED)
target_include_directories(sql_parser SYSTEM PRIVATE ${POSTGRESQL_SERVER_HEADERS})
# See __wrap_exprLocation in raw_tree.cc.
target_link_options(sql_parser INTERFACE -Wl,--wrap=exprLocation)
