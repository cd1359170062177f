#include "admin/process_info.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <string>
#include <vector>

#include "common/units.h"

namespace tusker::admin {
namespace {

// Adds up the named lines, which have the form "Name:  123 kB".
int64_t SumMemoryLines(int pid, const char* file_name, std::initializer_list<std::string_view> names) {
  std::ifstream file(fmt::format("/proc/{}/{}", pid, file_name));
  int64_t bytes = 0;
  for (std::string line; std::getline(file, line);) {
    for (const std::string_view name : names) {
      if (line.starts_with(name)) bytes += std::stoll(line.substr(name.size())) * kKiB;
    }
  }
  return bytes;
}

}  // namespace

std::optional<ProcessInfo> ReadProcessInfo(int pid) {
  std::ifstream file(fmt::format("/proc/{}/stat", pid));
  std::string line;
  if (!std::getline(file, line)) return std::nullopt;
  // proc(5) numbers the fields from 1, and the third follows the command's closing parenthesis.
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 2), ' ');
  const auto get_field = [&](size_t number) { return std::stoull(fields.at(number - 3)); };
  if (fields[0] == "Z" && get_field(20) <= 1) return std::nullopt;
  constexpr uint64_t kExitingFlags = 0x404;  // PF_EXITING and PF_SIGNALED.
  const bool is_exiting = (get_field(9) & kExitingFlags) != 0 || (get_field(31) & (1U << (SIGKILL - 1))) != 0;
  return ProcessInfo{
      get_field(22),
      static_cast<double>(get_field(14) + get_field(15)) / static_cast<double>(sysconf(_SC_CLK_TCK)),
      is_exiting};
}

int64_t ReadMemoryBytes(int pid) { return SumMemoryLines(pid, "status", {"RssAnon:", "VmPTE:"}); }

int64_t ReadProportionalSetBytes(int pid) { return SumMemoryLines(pid, "smaps_rollup", {"Pss:"}); }

}  // namespace tusker::admin
