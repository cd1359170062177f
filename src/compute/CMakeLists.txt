tusker_library(compute DEPENDS control pgwire resizing rpc sql_session volume TEST_DEPENDS sql_session_testing
               PROGRAM tusker-compute)
if(NOT TUSKER_SANITIZER)
  foreach(target tusker-compute compute_test)
    if(TARGET ${target})
      target_link_options(${target} PRIVATE LINKER:--wrap=_Znwm,--wrap=_Znam,--wrap=pthread_mutex_lock
                          LINKER:--wrap=pthread_mutex_trylock,--wrap=pthread_mutex_unlock)
    endif()
  endforeach()
endif()
