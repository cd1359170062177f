find_package(PostgreSQL REQUIRED)
tusker_library(gateway DEPENDS control service PostgreSQL::PostgreSQL PROGRAM tusker-gateway)

# For pg_saslprep, which libpq uses but does not export.
find_library(POSTGRESQL_COMMON_LIBRARY pgcommon_shlib PATHS /usr/lib/postgresql/15/lib NO_DEFAULT_PATH REQUIRED)
target_link_libraries(gateway PRIVATE ${POSTGRESQL_COMMON_LIBRARY})
set_source_files_properties(saslprep.cc PROPERTIES COMPILE_OPTIONS "-idirafter;${POSTGRESQL_SERVER_HEADERS}")
