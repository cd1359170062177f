tusker_library(autoscaler DEPENDS buffer)
