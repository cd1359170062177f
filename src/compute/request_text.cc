#include "compute/request_text.h"

#include <absl/strings/ascii.h>

#include "common/encoding.h"
#include "common/units.h"
#include "pgwire/message.h"
#include "sql/functions/resolve.h"
#include "sql/types/format.h"

namespace tusker::compute {

size_t PeekMessageSize(std::string_view input) {
  if (input.size() < pgwire::kMessageHeaderBytes) return 0;
  const auto length = LoadBigEndian<int32_t>(input.data() + 1);
  return length < 4 || length >= kGiB ? 0 : length + 1;
}

std::string_view ConsumeMessage(std::string_view& input) {
  const size_t size_bytes = input.size() < pgwire::kMessageHeaderBytes
                                ? input.size()
                                : size_t{LoadBigEndian<uint32_t>(input.data() + 1)} + 1;
  const std::string_view message = input.substr(0, size_bytes);
  input.remove_prefix(message.size());
  return message;
}

ParseMessage ReadParseMessage(pgwire::MessageReader& body) {
  ParseMessage parse{body.ReadString(), body.ReadString()};
  parse.parameter_types.resize(body.ReadUint16());
  for (uint32_t& type : parse.parameter_types) type = body.ReadInt32();
  return parse;
}

std::string GetLowercaseWord(sql::Token token) {
  std::string word(token.kind == sql::TokenKind::kWord ? token.text : "");
  absl::AsciiStrToLower(&word);
  return word;
}

// A keyword needs quotes.
bool MayNameRoutine(sql::Token token) {
  const std::string word = GetLowercaseWord(token);
  return token.kind == sql::TokenKind::kQuotedIdentifier ||
         (!word.empty() && sql::QuoteIdentifier(word) == word && sql::FindFunctions(word).empty());
}

}  // namespace tusker::compute
