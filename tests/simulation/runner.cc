#include "tests/simulation/runner.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <sstream>

#include "common/check.h"
#include "common/crypto.h"
#include "tests/simulation/report.h"

#ifdef __SANITIZE_THREAD__
#include "io/sanitizer_context.h"

// These replace the sanitizer's call stack tracking. Fibers that share a context would interleave their
// frames, and the sanitizer would store each interleaving as a new stack. A report still names the accessing
// function.
extern "C" [[gnu::no_sanitize("thread")]] void __tsan_func_entry(void*) {}
extern "C" [[gnu::no_sanitize("thread")]] void __tsan_func_exit(void*) {}
#endif

namespace tusker::simulation {
namespace {

// Ends a run that spins without advancing simulated time.
constexpr rlim_t kMaxCpuSeconds = 120;

struct Child {
  uint64_t seed;
  int output_descriptor;
};

[[noreturn]] void RunChild(const Child& child, const RunOptions& options, const RunBody& body) {
  const rlimit cpu_limit{kMaxCpuSeconds, kMaxCpuSeconds};
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
#ifdef __SANITIZE_THREAD__
  io::SanitizerContext::fibers_per_context = 128;
#endif
  if (!options.is_verbose) dup2(child.output_descriptor, STDERR_FILENO);
  StartReport(options.mutation, options.is_verbose);
  body(child.seed);
  dup2(child.output_descriptor, STDERR_FILENO);
  FinishReport();
  _exit(0);
}

RunResult ReadResult(const Child& child, int wait_status) {
  std::string text(lseek(child.output_descriptor, 0, SEEK_END), '\0');
  TUSKER_CHECK(pread(child.output_descriptor, text.data(), text.size(), 0) == std::ssize(text));
  close(child.output_descriptor);

  RunResult result{.seed = child.seed};
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kTraceHashPrefix)) {
      result.trace_hash = std::stoull(line.substr(kTraceHashPrefix.size()));
    } else if (line.starts_with(kCounterPrefix)) {
      const size_t name_end = line.rfind(' ');
      result.counters[line.substr(kCounterPrefix.size(), name_end - kCounterPrefix.size())] =
          std::stoll(line.substr(name_end));
    } else {
      result.output += line + "\n";
    }
  }
  if (WIFSIGNALED(wait_status)) {
    result.output += fmt::format("failure: terminated by signal {}\n", WTERMSIG(wait_status));
  } else if (WEXITSTATUS(wait_status) == 0) {
    result.outcome = RunResult::Outcome::kPassed;
  } else if (WEXITSTATUS(wait_status) == kViolationExitCode) {
    result.outcome = RunResult::Outcome::kViolation;
  }
  return result;
}

}  // namespace

void RunSeeds(const RunOptions& options, const RunBody& body,
              const std::function<bool(const RunResult&)>& on_result) {
  ComputeHmacSha256("key", "message");  // Initializes OpenSSL once, instead of in every child.
  std::map<pid_t, Child> children;
  uint64_t started_count = 0;
  bool should_continue = true;
  while (true) {
    while (should_continue && started_count < options.seed_count && children.size() < options.job_count) {
      const Child child{options.first_seed + started_count++, memfd_create("output", 0)};
      std::fflush(nullptr);
      const pid_t process_id = fork();
      TUSKER_CHECK(child.output_descriptor >= 0 && process_id >= 0);
      if (process_id == 0) RunChild(child, options, body);
      children.emplace(process_id, child);
    }
    if (children.empty()) return;
    int wait_status = 0;
    const auto child = children.extract(wait(&wait_status));
    if (child && !on_result(ReadResult(child.mapped(), wait_status))) should_continue = false;
  }
}

}  // namespace tusker::simulation
