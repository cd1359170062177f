// The exception that ends a statement. Expected failures of I/O use absl::Status instead.
#pragma once

#include <fmt/core.h>

#include <exception>
#include <string>
#include <string_view>
#include <utility>

#include "common/sqlstate.h"

namespace tusker {

// An error or notice as the client receives it. Empty fields are not sent.
class Error : public std::exception {
 public:
  Error(SqlState state, std::string text) : sqlstate(state), message(std::move(text)) {}

  const char* what() const noexcept override { return message.c_str(); }

  Error&& WithDetail(std::string text) && {
    detail = std::move(text);
    return std::move(*this);
  }
  Error&& WithHint(std::string text) && {
    hint = std::move(text);
    return std::move(*this);
  }
  Error&& WithRoutine(const char* name) && {
    routine = name;
    return std::move(*this);
  }

  SqlState sqlstate;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;
  std::string schema_name;
  std::string table_name;
  std::string column_name;
  std::string constraint_name;
  // The name of PostgreSQL's C function, for the few errors that drivers recognize by it. A string literal.
  const char* routine = "";
  int query_offset = -1;  // Byte offset into the statement text, or -1.
};

// At most the first 64 KiB, ending at a UTF-8 character.
std::string_view TruncateErrorField(std::string_view text);

[[noreturn]] void ThrowFormattedError(SqlState state, fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
[[noreturn]] void ThrowError(SqlState state, fmt::format_string<Arguments...> format,
                             Arguments&&... arguments) {
  ThrowFormattedError(state, format, fmt::make_format_args(arguments...));
}

// Throws 0A000: "<feature> is not supported".
[[noreturn]] void ThrowNotSupported(std::string_view feature);

}  // namespace tusker
