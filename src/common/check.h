// Assertions. They stay on in release builds, and user input must never trip one.
//
// A failed check in a file under src/sql throws std::logic_error, which ends the statement with XX000: that
// layer holds only the state of one statement or session. Elsewhere it aborts, because shared state is
// broken.
#pragma once

namespace tusker {

[[noreturn]] void FailCheck(const char* condition, const char* file, int line);

}  // namespace tusker

#define TUSKER_CHECK(condition) \
  (__builtin_expect(!!(condition), 1) ? void(0) : ::tusker::FailCheck(#condition, __FILE__, __LINE__))
#define TUSKER_UNREACHABLE() ::tusker::FailCheck("unreachable", __FILE__, __LINE__)
