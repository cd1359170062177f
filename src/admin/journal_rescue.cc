#include "admin/journal_rescue.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>

#include "admin/files.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::admin {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kPauseTimeoutNs = 10 * kSecond;

// False also if the file has vanished.
bool HasLine(const std::string& path, std::string_view prefix) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(prefix)) return true;
  }
  return false;
}

// The paths in /proc, by the names of the segments.
std::map<std::string, std::string> ListUnlinkedSegments(int pid) {
  std::map<std::string, std::string> segments;
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error);
       !error && entry != fs::end(entry); entry.increment(error)) {
    std::error_code link_error;
    const std::string name = fs::read_symlink(entry->path(), link_error).filename();
    // The journal locks its files. Those that are only being freed have no lock.
    if (name.ends_with(".segment (deleted)") &&
        HasLine(fmt::format("/proc/{}/fdinfo/{}", pid, entry->path().filename().string()), "lock:"))
      segments[name.substr(0, name.rfind(' '))] = entry->path();
  }
  return segments;
}

}  // namespace

void RescueUnlinkedSegments(int pid, const std::string& journal_directory) {
  if (pid == 0 || !fs::is_directory(journal_directory) || ListUnlinkedSegments(pid).empty()) return;
  if (kill(pid, SIGSTOP) != 0) return;
  absl::Cleanup resume = [pid] { kill(pid, SIGCONT); };
  // The main thread writes the journal, and acknowledges.
  const int64_t deadline_ns = io::GetMonotonicNs() + kPauseTimeoutNs;
  while (!HasLine(fmt::format("/proc/{}/status", pid), "State:\tT") && io::GetMonotonicNs() < deadline_ns)
    io::SleepFor(kMillisecond);
  for (const auto& [name, descriptor_path] : ListUnlinkedSegments(pid)) {
    const std::string path = fmt::format("{}/{}", journal_directory, name);
    WritePrivateFile(path, ReadTextFile(descriptor_path));
    fmt::print(stderr, "Restored {}, which the node held open after its removal.\n", path);
  }
  std::move(resume).Cancel();
}

}  // namespace tusker::admin
