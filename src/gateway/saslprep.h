#pragma once

#include <string>

namespace tusker::gateway {

// Applies SASLprep (RFC 4013) as clients do: a `password` that is not UTF-8, or has a prohibited character,
// stays unchanged.
std::string NormalizePassword(const std::string& password);

}  // namespace tusker::gateway
