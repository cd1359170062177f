tusker_library(controller DEPENDS control service PROGRAM tusker-controller)
