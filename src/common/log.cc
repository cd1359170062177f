#include "common/log.h"

#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdlib>
#include <mutex>

#include "common/log_rotation.h"
#include "common/log_writer.h"

namespace tusker {
namespace {

// A message can quote a client's text.
constexpr size_t kMaxMessageBytes = 16384;

struct Rotation {
  std::string path;
  int64_t max_bytes;
  std::mutex mutex;
};
Rotation* rotation = nullptr;
LogWriter* writer = nullptr;

// The descriptor is replaced, unlike with spdlog's rotating sink, so that a crash report is in the same file.
void RotateIfFull() {
  const std::lock_guard lock(rotation->mutex);
  if (lseek(STDERR_FILENO, 0, SEEK_END) < rotation->max_bytes) return;
  const bool is_renamed =
      rename(rotation->path.c_str(), (rotation->path + ".1").c_str()) == 0 || errno == ENOENT;
  const int descriptor =
      is_renamed ? open(rotation->path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600) : -1;
  if (descriptor < 0) {
    std::ignore = ftruncate(STDERR_FILENO, 0);
    return;
  }
  dup2(descriptor, STDOUT_FILENO);
  dup2(descriptor, STDERR_FILENO);
  close(descriptor);
}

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

void WriteRecord(const LogRecord& record) {
  if (rotation != nullptr) RotateIfFull();
  GetLogger().log(record.time, {}, ConvertLevel(record.level), fmt::format("message={:?}", record.message));
}

}  // namespace

void InitializeLogging(std::string_view process_name) {
  GetLogger().set_pattern(fmt::format("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l process={} %v", process_name),
                          spdlog::pattern_time_type::utc);
  if (const char* level = std::getenv("TUSKER_LOG_LEVEL"))
    GetLogger().set_level(spdlog::level::from_str(level));
}

void EnableLogRotation(const std::string& path, int64_t max_bytes) {
  rotation = new Rotation{path, max_bytes};
}

void EnableLogThread() { writer = new LogWriter(WriteRecord); }

void SetLogLevel(LogLevel level) { GetLogger().set_level(ConvertLevel(level)); }

void WriteLog(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!GetLogger().should_log(ConvertLevel(level))) return;
  std::string message;
  if (fmt::vformat_to_n(std::back_inserter(message), kMaxMessageBytes, format, arguments).size >
      kMaxMessageBytes)
    message += "...";
  LogRecord record{std::chrono::system_clock::now(), level, std::move(message)};
  if (writer != nullptr) return writer->Write(std::move(record));
  WriteRecord(record);
}

}  // namespace tusker
