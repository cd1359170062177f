#include "common/error.h"

namespace tusker {

void ThrowFormattedError(SqlState state, fmt::string_view format, fmt::format_args arguments) {
  throw Error(state, fmt::vformat(format, arguments));
}

void ThrowNotSupported(std::string_view feature) {
  ThrowError(sqlstate::kFeatureNotSupported, "{} is not supported", feature);
}

}  // namespace tusker
