tusker_library(cli DEPENDS admin archive bench PROGRAM tusker)
