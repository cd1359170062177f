// The text of PrewarmOutcome::error_message.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tusker::control {

inline std::string FormatPrewarmError(int64_t line_number, std::string_view message) {
  return fmt::format("line {} of the prewarm statements: {}", line_number, message);
}

// Keeps only the line. A statement can put a row's value into its message, and into its SQLSTATE.
inline std::string RedactPrewarmError(std::string_view error_message) {
  constexpr std::string_view kNotice = "only a token with the scope admin sees the error";
  if (!error_message.starts_with("line ")) return std::string(kNotice);
  return fmt::format("{}: {}", error_message.substr(0, error_message.find(':')), kNotice);
}

}  // namespace tusker::control
