tusker_library(simulation DEPENDS storage transaction volume PROGRAM simulate)
