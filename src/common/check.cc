#include "common/check.h"

#include <execinfo.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <string>
#include <string_view>

namespace tusker {

void FailCheck(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  constexpr int kMaxFrameCount = 48;
  void* frames[kMaxFrameCount];
  backtrace_symbols_fd(frames, backtrace(frames, kMaxFrameCount), STDERR_FILENO);
  const std::string_view path = file;
  if (const size_t root = path.rfind("src/");
      root != path.npos && path.substr(root).starts_with("src/sql/")) {
    // Not an Error, so that no handler of expected errors, in a fuzzer or a user's function, hides it.
    throw std::logic_error("internal error: check failed at " + std::string(path.substr(root)) + ":" +
                           std::to_string(line) + ": " + condition);
  }
  std::abort();
}

}  // namespace tusker
