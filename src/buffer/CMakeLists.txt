tusker_library(buffer DEPENDS memory page volume TEST_DEPENDS volume_testing)
