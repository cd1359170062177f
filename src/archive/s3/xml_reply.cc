#include "archive/s3/xml_reply.h"

#include <expat.h>

#include <memory>

#include "common/units.h"

namespace tusker::archive {
namespace {

constexpr size_t kMaxDocumentBytes = 16 * kMiB;
constexpr size_t kMaxPathBytes = 256;

struct ParserState {
  struct Element {
    std::string path;
    std::string text;
  };

  XML_Parser parser;
  XmlReply reply;
  std::vector<Element> open_elements;
};

void StartElement(void* data, const char* name, const char** /*attributes*/) {
  ParserState& state = *static_cast<ParserState*>(data);
  if (state.open_elements.empty()) state.reply.root_name = name;
  state.open_elements.push_back(
      {state.open_elements.size() > 1 ? state.open_elements.back().path + "/" + name : name});
  if (state.open_elements.back().path.size() > kMaxPathBytes) XML_StopParser(state.parser, XML_FALSE);
}

void EndElement(void* data, const char* /*name*/) {
  ParserState& state = *static_cast<ParserState*>(data);
  ParserState::Element& element = state.open_elements.back();
  if (state.open_elements.size() > 1) state.reply.texts[element.path].push_back(std::move(element.text));
  state.open_elements.pop_back();
}

void AppendText(void* data, const char* text, int byte_count) {
  static_cast<ParserState*>(data)->open_elements.back().text.append(text, byte_count);
}

void RefuseDoctype(void* data, const char* /*name*/, const char* /*system_id*/, const char* /*public_id*/,
                   int /*has_internal_subset*/) {
  XML_StopParser(static_cast<ParserState*>(data)->parser, XML_FALSE);
}

}  // namespace

std::optional<XmlReply> XmlReply::Parse(std::string_view document) {
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(XML_ParserCreate(nullptr),
                                                                            XML_ParserFree);
  if (parser == nullptr || document.size() > kMaxDocumentBytes) return std::nullopt;
  ParserState state{parser.get()};
  XML_SetUserData(parser.get(), &state);
  XML_SetElementHandler(parser.get(), StartElement, EndElement);
  XML_SetCharacterDataHandler(parser.get(), AppendText);
  XML_SetStartDoctypeDeclHandler(parser.get(), RefuseDoctype);
  if (XML_Parse(parser.get(), document.data(), static_cast<int>(document.size()), XML_TRUE) != XML_STATUS_OK)
    return std::nullopt;
  return std::move(state.reply);
}

std::string XmlReply::GetText(const std::string& path) const {
  const auto element = texts.find(path);
  return element != texts.end() && !element->second.empty() ? element->second.front() : "";
}

}  // namespace tusker::archive
