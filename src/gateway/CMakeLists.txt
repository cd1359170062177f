tusker_library(gateway DEPENDS control service PROGRAM tusker-gateway)
