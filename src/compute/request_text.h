// What the classifiers of queued requests share.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "pgwire/message.h"
#include "sql/parser/lexer.h"

namespace tusker::compute {

// Removes the first message from `input`, and returns what has arrived of it.
std::string_view ConsumeMessage(std::string_view& input);
// Of the message at the start of `input`. Zero if its header is incomplete or invalid.
size_t PeekMessageSize(std::string_view input);

struct ParseMessage {
  std::string_view name;
  std::string_view text;
  absl::InlinedVector<uint32_t, 16> parameter_types;
};
// Throws 08P01 if `body` ends too early.
ParseMessage ReadParseMessage(pgwire::MessageReader& body);

// Empty unless `token` is a word.
std::string GetLowercaseWord(sql::Token token);
// For the token before a parenthesis. False for a keyword and a built-in function.
bool MayNameRoutine(sql::Token token);

}  // namespace tusker::compute
