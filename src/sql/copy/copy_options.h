#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tusker::sql {

namespace ast {
struct Option;
}  // namespace ast

enum class CopyFormat : uint8_t { kText, kCsv, kBinary };
enum class CopyHeader : uint8_t { kAbsent, kPresent, kMatch };

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
inline constexpr std::string_view kBinaryCopySignature{"PGCOPY\n\377\r\n\0", 11};

struct CopyOptions {
  CopyFormat format = CopyFormat::kText;
  CopyHeader header = CopyHeader::kAbsent;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  bool skips_byte_order_mark = true;  // Otherwise it is a part of the first value.
  // By position in the data. Each is empty or has an element for every column.
  std::vector<bool> force_quote;
  std::vector<bool> force_not_null;
  std::vector<bool> force_null;
};

// Validates the options as PostgreSQL does. `column_names` are the columns that are copied, in order.
CopyOptions ParseCopyOptions(std::span<const ast::Option> options, bool is_from,
                             std::span<const std::string> column_names);

}  // namespace tusker::sql
