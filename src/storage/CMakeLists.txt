# Storage format 3 takes a fraction of the CPU time and disk traffic under random writes. It is off because the
# format may still change, and no directory migrates to or from it. Turn it on only for data that may be
# discarded. See journal/storage-run-files.md.
option(TUSKER_RUN_FILES "Make tusker-storage keep its pages in run files (experimental)" OFF)

tusker_library(storage DEPENDS archive storage_protocol rpc service lz4 zstd PROGRAM tusker-storage)
target_link_libraries(tusker-storage PRIVATE jemalloc)
target_compile_definitions(tusker-storage PRIVATE TUSKER_RUN_FILES=$<BOOL:${TUSKER_RUN_FILES}>)
