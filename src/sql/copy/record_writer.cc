#include "sql/copy/record_writer.h"

#include <algorithm>

namespace tusker::sql {
namespace {

void AppendTextField(char delimiter, std::string_view text, std::string& output) {
  constexpr std::string_view kControlCharacters = "\b\f\n\r\t\v";
  size_t start = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    const bool is_control = character >= '\b' && character <= '\r';
    if (!is_control && character != '\\' && character != delimiter) continue;
    output.append(text.substr(start, offset - start));
    output.push_back('\\');
    output.push_back(is_control ? "bfnrtv"[kControlCharacters.find(character)] : character);
    start = offset + 1;
  }
  output.append(text.substr(start));
}

bool NeedsQuotes(const CopyOptions& options, std::string_view text, bool is_only_column) {
  if (text == options.null_text || (is_only_column && text == "\\.")) return true;
  return std::any_of(text.begin(), text.end(), [&](char character) {
    return character == options.delimiter || character == options.quote || character == '\n' ||
           character == '\r';
  });
}

}  // namespace

void AppendCopyField(const CopyOptions& options, std::string_view text, bool is_quote_forced,
                     bool is_only_column, std::string& output) {
  if (options.format == CopyFormat::kText) return AppendTextField(options.delimiter, text, output);
  if (!is_quote_forced && !NeedsQuotes(options, text, is_only_column)) {
    output.append(text);
    return;
  }
  output.push_back(options.quote);
  for (const char character : text) {
    if (character == options.quote || character == options.escape) output.push_back(options.escape);
    output.push_back(character);
  }
  output.push_back(options.quote);
}

}  // namespace tusker::sql
