#pragma once

#include <string>
#include <string_view>

#include "sql/copy/copy_options.h"

namespace tusker::sql {

// Appends a field that is not NULL in the text or CSV format, escaped or quoted as needed.
// `is_only_column` makes CSV quote a value that would read as the end-of-data marker.
void AppendCopyField(const CopyOptions& options, std::string_view text, bool is_quote_forced,
                     bool is_only_column, std::string& output);

}  // namespace tusker::sql
