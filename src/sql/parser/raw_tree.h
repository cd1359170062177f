// libpg_query's raw tree, which is not a public interface. Only the adapter (raw_tree.cc, convert_*.cc and
// parser.cc) includes this file, and after all other headers, because of PostgreSQL's macros.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

// The library's copies of these variables are thread-local, unlike the server's declarations.
#define PG_exception_stack server_exception_stack
#define error_context_stack server_error_context_stack
#define CurrentMemoryContext server_memory_context
extern "C" {
#include <postgres.h>
// postgres.h must be first.
#include <nodes/parsenodes.h>
#include <parser/parser.h>
#include <utils/memutils.h>
}
#undef PG_exception_stack
#undef error_context_stack
#undef CurrentMemoryContext

namespace tusker::sql {

// The grammar's output. The constructor neither parks nor leaves any thread-local state behind: the tree is
// in a memory context of its own that the library no longer refers to. So its reader may park.
class RawTree {
 public:
  // Throws the grammar's errors. `text` must not contain a zero byte.
  RawTree(std::string_view text, RawParseMode mode);
  RawTree(const RawTree&) = delete;
  RawTree& operator=(const RawTree&) = delete;
  ~RawTree();

  const List* GetNodes() const { return nodes_; }
  size_t GetAllocatedBytes() const;

 private:
  MemoryContext context_ = nullptr;
  const List* nodes_ = nullptr;
};

template <typename T>
const T& CastNode(const void* node) {
  return *static_cast<const T*>(node);
}

// The elements of `list`, which may be null (empty). An element may be null too.
template <typename T = Node>
std::span<const T* const> GetItems(const List* list) {
  static_assert(sizeof(ListCell) == sizeof(void*));
  if (list == nullptr) return {};
  return {reinterpret_cast<const T* const*>(list->elements), static_cast<size_t>(list->length)};
}

}  // namespace tusker::sql
