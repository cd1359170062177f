tusker_library(agent DEPENDS control service PROGRAM tusker-agent)
