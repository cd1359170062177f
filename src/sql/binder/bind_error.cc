#include "sql/binder/bind_error.h"

namespace tusker::sql {

void ThrowFormattedErrorAt(int location, SqlState state, fmt::string_view format,
                           fmt::format_args arguments) {
  Error error(state, fmt::vformat(format, arguments));
  error.query_offset = location;
  throw std::move(error);
}

}  // namespace tusker::sql
