tusker_library(common DEPENDS abseil fmt::fmt spdlog::spdlog OpenSSL::Crypto Threads::Threads)
