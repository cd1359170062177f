// Propagation of absl::Status.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <utility>

namespace tusker {

inline std::string GetStatusMessage(const absl::Status& status) { return std::string(status.message()); }

// "<operation>: <description of error_number>". ENOSPC gives kResourceExhausted, and ENOENT kNotFound.
inline absl::Status MakeErrnoStatus(int error_number, const std::string& operation) {
  return absl::ErrnoToStatus(error_number, operation);
}

}  // namespace tusker

#define TUSKER_RETURN_IF_ERROR(expression)                                                          \
  do {                                                                                              \
    if (absl::Status returned_status = (expression); !returned_status.ok()) return returned_status; \
  } while (false)

#define TUSKER_CONCATENATE_TOKENS(left, right) left##right
#define TUSKER_CONCATENATE(left, right) TUSKER_CONCATENATE_TOKENS(left, right)
// NOLINTBEGIN(bugprone-macro-parentheses): `declaration` and `result` are not expressions.
#define TUSKER_ASSIGN_OR_RETURN_AS(result, declaration, expression) \
  auto result = (expression);                                       \
  if (!result.ok()) return result.status();                         \
  declaration = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)
#define TUSKER_ASSIGN_OR_RETURN(declaration, expression) \
  TUSKER_ASSIGN_OR_RETURN_AS(TUSKER_CONCATENATE(result_, __LINE__), declaration, expression)
