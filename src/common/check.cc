#include "common/check.h"

#include <execinfo.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace tusker {

void FailCheck(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  constexpr int kMaxFrameCount = 48;
  void* frames[kMaxFrameCount];
  backtrace_symbols_fd(frames, backtrace(frames, kMaxFrameCount), STDERR_FILENO);
  std::abort();
}

}  // namespace tusker
