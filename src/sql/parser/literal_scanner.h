// Separates a statement's literals from the rest of its text without parsing it, so that statements that
// differ only in literals can share a plan. sql/binder/literal_template.h has the other half.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tusker::sql {

// The type that the grammar gives a literal. It is part of the key.
enum class LiteralKind : uint8_t { kInt4 = 1, kInt8, kNumeric, kString };

struct Literal {
  LiteralKind kind = LiteralKind::kInt4;
  bool has_doubled_quotes = false;
  uint32_t offset = 0;    // Of the token.
  std::string_view text;  // Points into the statement. A string lacks its enclosing quotes.
  int64_t integer = 0;    // kInt4, kInt8. A minus sign is not part of the literal.
};

// Reuse one per thread or call site, to keep its capacity.
struct ScannedStatement {
  // The text with each literal replaced by a zero byte and its kind. It is not SQL.
  std::string key;
  std::vector<Literal> literals;
};

inline constexpr size_t kMaxScannedBytes = 64 << 10;
inline constexpr size_t kMaxScannedLiterals = 1000;

// Returns false unless `text` is a single statement that starts with SELECT, INSERT, UPDATE, DELETE, WITH or
// VALUES, is within the limits above and has no $n. Literals in unusual syntax (E'', $$) stay in the key.
bool ScanLiterals(std::string_view text, ScannedStatement& result);

}  // namespace tusker::sql
