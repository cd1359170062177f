// The type xml. A value is its text, which input checks to be well-formed content or a document.
#pragma once

#include <string>
#include <string_view>

namespace tusker::sql {

// Throws 2200N. Reads no external entity.
void ValidateXml(std::string_view text);
// Leaves out the encoding, and a declaration that says nothing else than version 1.0.
void FormatXml(std::string_view text, std::string& output);

}  // namespace tusker::sql
