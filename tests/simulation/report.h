// What a run reports to its parent process: a violation, its trace hash and its counters.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tusker::simulation {

inline constexpr int kViolationExitCode = 3;
inline constexpr int kSetupExitCode = 4;
inline constexpr std::string_view kCounterPrefix = "counter ";
inline constexpr std::string_view kTraceHashPrefix = "trace_hash ";

// Installs the hooks of common/fault_injection.h. `mutation` may be empty.
void StartReport(std::string mutation, bool is_verbose);
// Writes the trace hash and the counters to standard error.
void FinishReport();

// Both add to the trace hash.
void RecordStep(int64_t now_ns, uint64_t process_id);
void RecordBytes(std::string_view bytes);
// How often CountRarePath has been called with `name` in this run.
int64_t GetRarePathCount(std::string_view name);
int64_t GetTotalRarePathCount();

void WriteTrace(fmt::string_view format, fmt::format_args arguments);
[[noreturn]] void ExitWithMessage(int exit_code, std::string_view message);

// Prints a line with the simulated time, in a verbose run.
template <typename... Arguments>
void Trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteTrace(format, fmt::make_format_args(arguments...));
}

// Ends the run, because the product has broken a promise.
template <typename... Arguments>
[[noreturn]] void ReportViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  ExitWithMessage(kViolationExitCode, fmt::vformat(format, fmt::make_format_args(arguments...)));
}

// Ends the run, because a step did not complete. The run fails, but does not count as catching a mutation.
template <typename... Arguments>
[[noreturn]] void FailRun(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  ExitWithMessage(kSetupExitCode, fmt::vformat(format, fmt::make_format_args(arguments...)));
}

}  // namespace tusker::simulation
