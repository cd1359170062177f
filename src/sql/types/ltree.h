// The types ltree, lquery and ltxtquery. A value is its canonical text. The dot sorts before every character
// of a label, so paths sort by their bytes.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>

#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

inline constexpr size_t kMaxLtreeLevels = 65535;

// `type` is one of the three. Throws 42601 for a syntax error.
Value ParseLtreeType(Oid type, std::string_view text, memory::Arena& arena);

// The labels point into `path`.
std::span<std::string_view> SplitLtree(std::string_view path, memory::Arena& arena);
size_t CountLtreeLevels(std::string_view path);

// The queries are canonical. Both call `check_interrupts` in long loops.
bool MatchesLquery(std::string_view path, std::string_view query, memory::Arena& arena,
                   absl::FunctionRef<void()> check_interrupts);
bool MatchesLtxtquery(std::string_view path, std::string_view query, memory::Arena& arena,
                      absl::FunctionRef<void()> check_interrupts);

}  // namespace tusker::sql
