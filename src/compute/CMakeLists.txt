tusker_library(compute DEPENDS control pgwire resizing rpc sql_session volume TEST_DEPENDS sql_session_testing
               PROGRAM tusker-compute)
if(NOT TUSKER_SANITIZER)
  target_link_options(tusker-compute PRIVATE LINKER:--wrap=_Znwm,--wrap=_Znam,--wrap=pthread_mutex_lock
                      LINKER:--wrap=pthread_mutex_trylock,--wrap=pthread_mutex_unlock)
endif()
