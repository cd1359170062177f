// Errors that point to a position in the text of a statement.
#pragma once

#include "common/error.h"

namespace tusker::sql {

[[noreturn]] void ThrowFormattedErrorAt(int location, SqlState state, fmt::string_view format,
                                        fmt::format_args arguments);

template <typename... Arguments>
[[noreturn]] void ThrowAt(int location, SqlState state, fmt::format_string<Arguments...> format,
                          Arguments&&... arguments) {
  ThrowFormattedErrorAt(location, state, format, fmt::make_format_args(arguments...));
}

// Whether the text that was being bound has caused the error, unlike a cancellation or a lack of memory.
inline bool IsDefinitionError(const Error& error) {
  const std::string_view error_class = error.sqlstate.GetCode().substr(0, 2);
  return error_class == "42" || error_class == "22" || error_class == "0A" || error_class == "3F";
}

// Gives `location` to an error of `action` that has none.
template <typename Action>
decltype(auto) RunAtLocation(int location, Action action) {
  try {
    return action();
  } catch (Error& error) {
    if (error.query_offset < 0) error.query_offset = location;
    throw;
  }
}

}  // namespace tusker::sql
