#include "sql/types/xml.h"

#include <expat.h>

#include <algorithm>
#include <memory>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr SqlState kInvalidXmlContent{"2200N"};

// Empty if `text` does not start with <?xml ... ?>.
std::string_view GetDeclaration(std::string_view text) {
  if (!text.starts_with("<?xml") || text.size() < 6 || !IsSpace(text[5])) return {};
  const size_t end = text.find("?>");
  return end == std::string_view::npos ? std::string_view() : text.substr(0, end + 2);
}

// `declaration` is well-formed. Empty if it lacks the attribute.
std::string_view GetAttribute(std::string_view declaration, std::string_view name) {
  const size_t quote = declaration.find_first_of("\"'", declaration.find(name));
  if (quote == std::string_view::npos) return {};
  return declaration.substr(quote + 1, declaration.find(declaration[quote], quote + 1) - quote - 1);
}

// Whether only comments and processing instructions precede a DOCTYPE.
bool HasDocumentType(std::string_view text) {
  for (text = TrimSpace(text); text.starts_with("<!--") || text.starts_with("<?"); text = TrimSpace(text)) {
    const std::string_view terminator = text[1] == '?' ? "?>" : "-->";
    const size_t end = text.find(terminator);
    if (end == std::string_view::npos) return false;
    text.remove_prefix(end + terminator.size());
  }
  return text.starts_with("<!DOCTYPE");
}

}  // namespace

void ValidateXml(std::string_view text) {
  // Expat keeps a record for each open element and each distinct name, and a copy of the current token.
  constexpr size_t kBytesPerName = 160;
  constexpr size_t kChunkBytes = size_t{1} << 20;
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(XML_ParserCreate("UTF-8"),
                                                                            XML_ParserFree);
  if (parser == nullptr) ThrowError(sqlstate::kOutOfMemory, "could not allocate an XML parser");
  XML_SetDefaultHandler(parser.get(),
                        [](void*, const char*, int) {});  // Entities in content stay unexpanded.
  size_t parser_bytes = 0;
  const auto parse = [&](std::string_view part, bool is_last) {
    do {
      const std::string_view chunk = part.substr(0, kChunkBytes);
      part.remove_prefix(chunk.size());
      parser_bytes += 2 * chunk.size() + kBytesPerName * std::ranges::count_if(chunk, [](char byte) {
                                           return byte == '<' || byte == '=';
                                         });
      ReserveScratchMemory(parser_bytes);
      if (XML_Parse(parser.get(), chunk.data(), static_cast<int>(chunk.size()), is_last && part.empty()) !=
          XML_STATUS_OK) {
        throw Error(kInvalidXmlContent, "invalid XML content")
            .WithDetail(fmt::format("line {}: {}", XML_GetCurrentLineNumber(parser.get()),
                                    XML_ErrorString(XML_GetErrorCode(parser.get()))));
      }
      io::YieldIfNeeded();
    } while (!part.empty());
  };
  if (HasDocumentType(text)) return parse(text, /*is_last=*/true);
  // Content is what an element can contain.
  const std::string_view declaration = GetDeclaration(text);
  parse(std::string(declaration) + "<content>", /*is_last=*/false);
  parse(text.substr(declaration.size()), /*is_last=*/false);
  parse("</content>", /*is_last=*/true);
}

void FormatXml(std::string_view text, std::string& output) {
  const std::string_view declaration = GetDeclaration(text);
  const std::string_view version = GetAttribute(declaration, "version");
  const std::string_view standalone = GetAttribute(declaration, "standalone");
  text.remove_prefix(declaration.size());
  if (!declaration.empty() && (version != "1.0" || !standalone.empty())) {
    output += fmt::format("<?xml version=\"{}\"{}?>", version,
                          standalone.empty() ? "" : fmt::format(" standalone=\"{}\"", standalone));
  } else {
    ConsumePrefix(text, "\n");
  }
  output += text;
}

}  // namespace tusker::sql
