tusker_library(page DEPENDS common zstd)
