// What the classifiers of queued requests share.
#pragma once

#include <string>
#include <string_view>

#include "sql/parser/lexer.h"

namespace tusker::compute {

// Removes the first message from `input`, and returns what has arrived of it.
std::string_view ConsumeMessage(std::string_view& input);

// What has arrived of the SQL, if `input` starts with a Query or a Parse message.
std::string_view FindRequestText(std::string_view input);

// Empty unless `token` is a word.
std::string GetLowercaseWord(sql::Token token);
// For the token before a parenthesis. False for a keyword and a built-in function.
bool MayNameRoutine(sql::Token token);

}  // namespace tusker::compute
