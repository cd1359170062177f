#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace tusker::archive {

// The text of an XML document's elements, by their paths below the root, such as "Contents/Key".
struct XmlReply {
  std::string root_name;
  std::map<std::string, std::vector<std::string>> texts;

  // Returns nothing unless `document` is complete and well-formed, has no DTD, and its paths are short.
  static std::optional<XmlReply> Parse(std::string_view document);
  // Of the first element at `path`, or empty.
  std::string GetText(const std::string& path) const;
};

}  // namespace tusker::archive
