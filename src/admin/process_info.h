// What /proc says about a process on this machine.
#pragma once

#include <cstdint>
#include <optional>

namespace tusker::admin {

struct ProcessInfo {
  uint64_t start_ticks = 0;  // Since boot. With the pid, it identifies the process.
  double cpu_seconds = 0;
  bool is_exiting = false;  // It was killed, and may still hold its sockets.
};

// Nothing if the process has exited.
std::optional<ProcessInfo> ReadProcessInfo(int pid);

// RssAnon + page tables: what a compute's memory cap bounds. Zero if the process has exited.
int64_t ReadMemoryBytes(int pid);
int64_t ReadProportionalSetBytes(int pid);

}  // namespace tusker::admin
