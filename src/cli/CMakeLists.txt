tusker_library(cli DEPENDS admin bench PROGRAM tusker)
