tusker_library(controller DEPENDS control service volume PROGRAM tusker-controller)
