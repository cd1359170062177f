tusker_library(io DEPENDS common Boost::context OpenSSL::SSL uring)
