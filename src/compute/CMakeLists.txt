tusker_library(compute DEPENDS control pgwire resizing rpc sql_session volume TEST_DEPENDS sql_session_testing
               PROGRAM tusker-compute)
