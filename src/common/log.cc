#include "common/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

namespace tusker {
namespace {

spdlog::logger& GetLogger() {
  // Never destroyed: other threads may log while the process exits.
  static auto* const logger = new spdlog::logger("tusker", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  return *logger;
}

spdlog::level::level_enum ConvertLevel(LogLevel level) {
  constexpr spdlog::level::level_enum kLevels[] = {spdlog::level::debug, spdlog::level::info,
                                                   spdlog::level::warn, spdlog::level::err};
  return kLevels[static_cast<int>(level)];
}

}  // namespace

void InitializeLogging(std::string_view process_name) {
  GetLogger().set_pattern(fmt::format("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l process={} %v", process_name),
                          spdlog::pattern_time_type::utc);
  if (const char* level = std::getenv("TUSKER_LOG_LEVEL"))
    GetLogger().set_level(spdlog::level::from_str(level));
}

void SetLogLevel(LogLevel level) { GetLogger().set_level(ConvertLevel(level)); }

void WriteLog(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!GetLogger().should_log(ConvertLevel(level))) return;
  GetLogger().log(ConvertLevel(level), "message={:?}", fmt::vformat(format, arguments));
}

}  // namespace tusker
