tusker_library(controller DEPENDS archive control service volume PROGRAM tusker-controller)
