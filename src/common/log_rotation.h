#pragma once

#include <cstdint>
#include <string>

namespace tusker {

// For a process whose standard error is the file `path`. Whenever that reaches `max_bytes`, it replaces
// `path`.1, and a new file takes its place. Call it before any thread starts.
void EnableLogRotation(const std::string& path, int64_t max_bytes);

// Makes a LogWriter rotate and write the log. Call it before any thread starts.
void EnableLogThread();

}  // namespace tusker
