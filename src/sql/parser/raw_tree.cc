#include <algorithm>
#include <csetjmp>
#include <cstring>
#include <string>

#include "common/error.h"
#include "sql/parser/lexer.h"
#include "sql/types/text.h"
// PostgreSQL's headers come last.
#include "sql/parser/raw_tree.h"

extern "C" {
extern __thread sigjmp_buf* PG_exception_stack;
extern __thread ErrorContextCallback* error_context_stack;
extern __thread MemoryContext CurrentMemoryContext;
void pg_query_init();

// The grammar calls exprLocation to position a few errors. The original recurses without a bound, so a long
// chain of operators would overflow the stack. The linker substitutes this, and those errors have no
// position.
int __wrap_exprLocation(const Node* /*node*/) { return -1; }  // NOLINT(bugprone-reserved-identifier)
}

namespace tusker::sql {
namespace {

constexpr size_t kFirstBlockBytes = 8 << 10;
constexpr size_t kMaxBlockBytes = 256 << 10;

// The grammar looks one token ahead after NOT, NULLS and WITH, and libpg_query mistakes a comment for that
// token. Overwrites such comments with spaces.
void EraseCommentsBeforeLookahead(std::span<char> text) {
  const std::string_view view(text.data(), text.size());
  if (view.find("--") == std::string_view::npos && view.find("/*") == std::string_view::npos) return;
  Lexer lexer(view);
  for (Token token = lexer.ReadToken(); token.kind != TokenKind::kEnd;) {
    const Token next = lexer.ReadToken();
    if (EqualsIgnoringCase(token.text, "not") || EqualsIgnoringCase(token.text, "nulls") ||
        EqualsIgnoringCase(token.text, "with")) {
      std::fill(text.begin() + (token.text.end() - view.begin()),
                text.begin() + (next.text.begin() - view.begin()), ' ');
    }
    token = next;
  }
}

// Holds no object with a destructor, because the library reports errors with siglongjmp.
ErrorData* RunGrammar(std::string_view text, RawParseMode mode, MemoryContext context, const List** nodes) {
  sigjmp_buf jump_buffer;
  ErrorData* volatile error = nullptr;
  MemoryContext previous_context = CurrentMemoryContext;
  CurrentMemoryContext = context;
  if (sigsetjmp(jump_buffer, 0) == 0) {
    PG_exception_stack = &jump_buffer;
    char* terminated = static_cast<char*>(palloc(text.size() + 1));
    if (!text.empty()) std::memcpy(terminated, text.data(), text.size());
    terminated[text.size()] = '\0';
    EraseCommentsBeforeLookahead({terminated, text.size()});
    *nodes = raw_parser(terminated, mode);
  } else {
    // The jump skipped the removal of any callback, which is in a stack frame that has ended.
    error_context_stack = nullptr;
    CurrentMemoryContext = context;
    error = CopyErrorData();
    FlushErrorState();
  }
  PG_exception_stack = nullptr;
  CurrentMemoryContext = previous_context;
  return error;
}

// `position` counts characters from 1.
int ConvertPositionToOffset(std::string_view text, int position) {
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const bool starts_character = (static_cast<unsigned char>(text[offset]) & 0xC0) != 0x80;
    if (starts_character && --position == 0) return static_cast<int>(offset);
  }
  return static_cast<int>(text.size());
}

Error ConvertError(const ErrorData& data, std::string_view text) {
  constexpr size_t kMaxMessageBytes = 1000;  // A message may quote a token of any length.
  std::string_view message = data.message != nullptr ? data.message : "syntax error";
  if (message.starts_with("memory exhausted")) {
    return {sqlstate::kStatementTooComplex, "statement is nested too deeply for the parser"};
  }
  if (message.size() > kMaxMessageBytes) {
    size_t length = kMaxMessageBytes;
    while (length > 0 && (static_cast<unsigned char>(message[length]) & 0xC0) == 0x80) --length;
    message = message.substr(0, length);
  }
  SqlState state{};
  for (int index = 0; index < 5; ++index) state.code[index] = PGUNSIXBIT(data.sqlerrcode >> (6 * index));
  Error error(state, std::string(message));
  if (data.detail != nullptr) error.detail = data.detail;
  if (data.hint != nullptr) error.hint = data.hint;
  if (data.cursorpos > 0) error.query_offset = ConvertPositionToOffset(text, data.cursorpos);
  return error;
}

}  // namespace

RawTree::RawTree(std::string_view text, RawParseMode mode) {
  pg_query_init();
  context_ = AllocSetContextCreateInternal(nullptr, "parser", 0, kFirstBlockBytes, kMaxBlockBytes);
  if (const ErrorData* data = RunGrammar(text, mode, context_, &nodes_)) {
    Error error = ConvertError(*data, text);
    MemoryContextDelete(context_);
    throw std::move(error);
  }
}

RawTree::~RawTree() { MemoryContextDelete(context_); }

size_t RawTree::GetAllocatedBytes() const { return context_->mem_allocated; }

}  // namespace tusker::sql
