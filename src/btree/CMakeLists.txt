tusker_library(btree DEPENDS buffer TEST_DEPENDS buffer_testing)
