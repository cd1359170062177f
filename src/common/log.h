// Logging to standard error. Log an error once, where it is handled, and never log a secret.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace tusker {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// Names the process in each line. The environment variable TUSKER_LOG_LEVEL sets the level.
void InitializeLogging(std::string_view process_name);
void SetLogLevel(LogLevel level);
void WriteLog(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
void LogDebug(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLog(LogLevel::kDebug, format, fmt::make_format_args(arguments...));
}
template <typename... Arguments>
void LogInfo(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLog(LogLevel::kInfo, format, fmt::make_format_args(arguments...));
}
template <typename... Arguments>
void LogWarning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLog(LogLevel::kWarning, format, fmt::make_format_args(arguments...));
}
template <typename... Arguments>
void LogError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLog(LogLevel::kError, format, fmt::make_format_args(arguments...));
}

}  // namespace tusker
