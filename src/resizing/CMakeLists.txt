tusker_library(resizing DEPENDS autoscaler btree control jemalloc sql_catalog TEST_DEPENDS buffer_testing)
