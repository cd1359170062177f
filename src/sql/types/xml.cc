#include "sql/types/xml.h"

#include <expat.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <random>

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

// Expat's allocator has no context. Whoever calls Expat sets this first, and Expat never yields.
thread_local size_t allowed_allocation_bytes = 0;

void* Reallocate(void* pointer, size_t bytes) {
  if (bytes > allowed_allocation_bytes) return nullptr;
  allowed_allocation_bytes -= bytes;
  return std::realloc(pointer, bytes);
}

constexpr XML_Memory_Handling_Suite kAllocator{[](size_t bytes) { return Reallocate(nullptr, bytes); },
                                               Reallocate, std::free};

}  // namespace

void ValidateXml(std::string_view text) {
  constexpr size_t kMinChunkBytes = size_t{32} << 10;
  // Expat keeps a record for each open element and each distinct name, and a copy of the current token.
  constexpr size_t kMaxBytesPerInputByte = 64;
  size_t parser_bytes = kMinChunkBytes;
  allowed_allocation_bytes = parser_bytes;
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(
      XML_ParserCreate_MM("UTF-8", &kAllocator, nullptr), XML_ParserFree);
  if (parser == nullptr) ThrowError(sqlstate::kOutOfMemory, "could not allocate an XML parser");
  // Entities in content stay unexpanded.
  XML_SetDefaultHandler(parser.get(), [](void*, const char*, int) {});
  // The seed of its hash tables would otherwise cost a system call for each value.
  static const auto hash_salt = std::random_device()() | 1;
  XML_SetHashSalt(parser.get(), hash_salt);
  const auto parse = [&](std::string_view part, bool is_last) {
    do {
      // Each chunk scans an unfinished token again, so chunks grow with the parser's buffer.
      const std::string_view chunk =
          part.substr(0, std::max(kMinChunkBytes, parser_bytes / kMaxBytesPerInputByte));
      part.remove_prefix(chunk.size());
      const size_t allowed_bytes = 2 * parser_bytes + kMaxBytesPerInputByte * chunk.size();
      ReserveScratchMemory(parser_bytes + allowed_bytes);
      allowed_allocation_bytes = allowed_bytes;
      if (XML_Parse(parser.get(), chunk.data(), static_cast<int>(chunk.size()), is_last && part.empty()) !=
          XML_STATUS_OK) {
        throw Error(kInvalidXmlContent, "invalid XML content")
            .WithDetail(fmt::format("line {}: {}", XML_GetCurrentLineNumber(parser.get()),
                                    XML_ErrorString(XML_GetErrorCode(parser.get()))));
      }
      parser_bytes += allowed_bytes - allowed_allocation_bytes;
      if (!part.empty()) io::YieldIfNeeded();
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
