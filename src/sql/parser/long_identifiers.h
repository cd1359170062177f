// The notices for identifiers that the grammar truncates.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "common/error.h"

namespace tusker::sql {

// Calls `send_notice` for each identifier of `text` that has over 63 bytes. Cheap if there is none.
void ReportLongIdentifiers(std::string_view text, absl::FunctionRef<void(const Error&)> send_notice);

}  // namespace tusker::sql
