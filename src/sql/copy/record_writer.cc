#include "sql/copy/record_writer.h"

#include <string_view>

#include "sql/copy/byte_search.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

void AppendEscaped(char delimiter, std::string_view text, std::string& output) {
  constexpr std::string_view kControlCharacters = "\b\f\n\r\t\v";
  if (ConsumePrefix(text, kByteOrderMark)) output.append(R"(\357\273\277)");
  for (const char character : text) {
    const bool is_control = character >= '\b' && character <= '\r';
    if (is_control || character == '\\' || character == delimiter) output.push_back('\\');
    output.push_back(is_control ? "bfnrtv"[kControlCharacters.find(character)] : character);
  }
}

void AppendQuoted(const CopyOptions& options, std::string_view text, std::string& output) {
  output.push_back(options.quote);
  for (const char character : text) {
    if (character == options.quote || character == options.escape) output.push_back(options.escape);
    output.push_back(character);
  }
  output.push_back(options.quote);
}

}  // namespace

void EscapeCopyField(const CopyOptions& options, bool is_quote_forced, bool is_only_column,
                     size_t field_offset, std::string& output) {
  const std::string_view field = std::string_view(output).substr(field_offset);
  const auto contains_any = [&](auto... characters) {
    return FindAny(field.begin(), field.end(), options.delimiter, '\n', '\r', characters...) != field.end();
  };
  const bool is_csv = options.format == CopyFormat::kCsv;
  const bool needs_change = is_csv ? is_quote_forced || field == options.null_text ||
                                         (is_only_column && field == "\\.") || contains_any(options.quote)
                                   : contains_any('\\', '\b', '\t', '\v', '\f');
  // At the start of the data, a reader would skip a plain byte order mark.
  if (!needs_change && !field.starts_with(kByteOrderMark)) return;
  const std::string text(field);
  output.resize(field_offset);
  is_csv ? AppendQuoted(options, text, output) : AppendEscaped(options.delimiter, text, output);
}

}  // namespace tusker::sql
