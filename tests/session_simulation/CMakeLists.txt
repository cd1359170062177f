if(NOT TUSKER_BUILD_TESTS)
  return()
endif()
tusker_library(session_simulation DEPENDS compute_testing gateway)
target_sources(session_simulation PRIVATE ${PROJECT_SOURCE_DIR}/src/compute/protocol_session.cc
                                          ${PROJECT_SOURCE_DIR}/src/compute/protocol_session_resumption.cc
                                          ${PROJECT_SOURCE_DIR}/src/compute/protocol_session_revocation.cc)
tusker_enable_mutations(session_simulation sql/session)
