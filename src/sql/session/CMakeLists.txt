tusker_library(sql_session DEPENDS sql_copy sql_ddl sql_executor sql_system TEST_DEPENDS transaction_testing)

if(TUSKER_BUILD_TESTS)
  add_executable(sql_shell main.cc)
  target_link_libraries(sql_shell PRIVATE sql_session_testing)
endif()
