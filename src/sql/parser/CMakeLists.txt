tusker_library(sql_parser DEPENDS sql_types libpg_query.a)

target_include_directories(sql_parser SYSTEM PRIVATE ${POSTGRESQL_SERVER_HEADERS})
# See __wrap_exprLocation in raw_tree.cc.
target_link_options(sql_parser INTERFACE -Wl,--wrap=exprLocation)
