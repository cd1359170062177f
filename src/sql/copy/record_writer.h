#pragma once

#include <string>

#include "sql/copy/copy_options.h"

namespace tusker::sql {

// Escapes or quotes the text from `field_offset` to the end of `output`, as the text or CSV format requires
// of a field that is not NULL. `is_only_column` makes CSV quote a value that would read as the end-of-data
// marker.
void EscapeCopyField(const CopyOptions& options, bool is_quote_forced, bool is_only_column,
                     size_t field_offset, std::string& output);

}  // namespace tusker::sql
