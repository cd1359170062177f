// Names that appear inside strings: the search_path setting and regclass values.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tusker::sql {

inline constexpr size_t kMaxIdentifierBytes = 63;

// The longest prefix of at most `max_bytes` that does not split a UTF-8 character.
std::string_view TruncateUtf8(std::string_view text, size_t max_bytes);

// Splits at `separator`, removes quotes, and folds unquoted names to lower case. Empty on a syntax error.
std::optional<std::vector<std::string>> SplitIdentifiers(std::string_view text, char separator);

// Whether `text` may have `name` as an identifier, also in a string or a comment.
bool ContainsName(std::string_view text, std::string_view name);

}  // namespace tusker::sql
