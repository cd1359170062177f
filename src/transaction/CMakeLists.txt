tusker_library(transaction DEPENDS common io memory)
