tusker_library(admin DEPENDS control service)
