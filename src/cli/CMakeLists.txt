tusker_library(cli DEPENDS admin PROGRAM tusker)
