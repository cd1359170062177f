#include "sql/copy/copy_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "common/error.h"
#include "sql/parser/ast_statement.h"

namespace tusker::sql {
namespace {

constexpr std::string_view kOptionNames[] = {"format",     "freeze",         "delimiter", "null",
                                             "header",     "quote",          "escape",    "force_quote",
                                             "force_null", "force_not_null", "encoding"};

using OptionMap = std::map<std::string_view, const ast::Option*>;

OptionMap IndexOptions(std::span<const ast::Option> options) {
  OptionMap by_name;
  for (const ast::Option& option : options) {
    if (std::count(std::begin(kOptionNames), std::end(kOptionNames), option.name) == 0) {
      ThrowError(sqlstate::kSyntaxError, "option \"{}\" not recognized", option.name);
    }
    if (!by_name.emplace(option.name, &option).second) {
      ThrowError(sqlstate::kSyntaxError, "conflicting or redundant options");
    }
  }
  return by_name;
}

std::string_view GetValue(const ast::Option& option) {
  if (!option.has_value) ThrowError(sqlstate::kSyntaxError, "{} requires a parameter", option.name);
  return option.value;
}

std::string GetLowerCaseValue(const ast::Option& option) {
  return absl::AsciiStrToLower(std::string(GetValue(option)));
}

CopyFormat ParseFormat(const ast::Option& option) {
  const std::string name = GetLowerCaseValue(option);
  if (name == "text") return CopyFormat::kText;
  if (name == "csv") return CopyFormat::kCsv;
  if (name == "binary") return CopyFormat::kBinary;
  ThrowError(sqlstate::kInvalidParameterValue, "COPY format \"{}\" not recognized", option.value);
}

CopyHeader ParseHeader(const ast::Option& option, bool is_from) {
  if (!option.has_value || GetLowerCaseValue(option) != "match") {
    return ast::GetBooleanOption(option) ? CopyHeader::kPresent : CopyHeader::kAbsent;
  }
  if (!is_from) ThrowError(sqlstate::kFeatureNotSupported, "cannot use \"match\" with HEADER in COPY TO");
  return CopyHeader::kMatch;
}

char ParseCharacter(const ast::Option& option) {
  if (GetValue(option).size() != 1) {
    ThrowError(sqlstate::kFeatureNotSupported, "COPY {} must be a single one-byte character", option.name);
  }
  return option.value[0];
}

void CheckEncoding(const ast::Option& option) {
  const std::string name = GetLowerCaseValue(option);
  if (name != "utf8" && name != "utf-8" && name != "unicode") {
    ThrowNotSupported(fmt::format("COPY with the encoding \"{}\"", option.value));
  }
}

std::vector<bool> ParseColumnFlags(const ast::Option& option, std::span<const std::string> column_names) {
  const bool selects_all = option.name == "force_quote" && option.names.empty() && option.value == "*";
  if (!selects_all && option.names.empty()) {
    ThrowError(sqlstate::kInvalidParameterValue, "argument to option \"{}\" must be a list of column names",
               option.name);
  }
  std::vector<bool> flags(column_names.size(), selects_all);
  for (const std::string_view name : option.names) {
    const auto column = std::find(column_names.begin(), column_names.end(), name);
    if (column == column_names.end()) {
      ThrowError(sqlstate::kInvalidColumnReference, "{} column \"{}\" not referenced by COPY",
                 absl::AsciiStrToUpper(std::string(option.name)), name);
    }
    flags[column - column_names.begin()] = true;
  }
  return flags;
}

void CheckApplicability(const ast::Option& option, CopyFormat format, bool is_from) {
  const std::string_view name = option.name;
  const bool is_force = name.starts_with("force_");
  if (format == CopyFormat::kBinary && (name == "delimiter" || name == "null")) {
    ThrowError(sqlstate::kSyntaxError, "cannot specify {} in BINARY mode",
               absl::AsciiStrToUpper(std::string(name)));
  }
  if (format != CopyFormat::kCsv && (name == "quote" || name == "escape" || is_force)) {
    ThrowError(sqlstate::kFeatureNotSupported, "COPY {} available only in CSV mode", name);
  }
  if (is_force && is_from == (name == "force_quote")) {
    ThrowError(sqlstate::kFeatureNotSupported, "COPY {} only available using COPY {}", name,
               is_from ? "TO" : "FROM");
  }
}

void CheckCharacters(const CopyOptions& options) {
  const bool is_csv = options.format == CopyFormat::kCsv;
  const char delimiter = options.delimiter;
  if (delimiter == '\n' || delimiter == '\r') {
    ThrowError(sqlstate::kInvalidParameterValue, "COPY delimiter cannot be newline or carriage return");
  }
  if (options.null_text.find_first_of("\r\n") != std::string::npos) {
    ThrowError(sqlstate::kInvalidParameterValue,
               "COPY null representation cannot use newline or carriage return");
  }
  if (!is_csv && (delimiter == '\\' || delimiter == '.' || absl::ascii_islower(delimiter) ||
                  absl::ascii_isdigit(delimiter))) {
    ThrowError(sqlstate::kInvalidParameterValue, "COPY delimiter cannot be \"{}\"", delimiter);
  }
  if (is_csv && delimiter == options.quote) {
    ThrowError(sqlstate::kInvalidParameterValue, "COPY delimiter and quote must be different");
  }
  if (options.null_text.find(delimiter) != std::string::npos) {
    ThrowError(sqlstate::kFeatureNotSupported, "COPY delimiter must not appear in the NULL specification");
  }
  if (is_csv && options.null_text.find(options.quote) != std::string::npos) {
    ThrowError(sqlstate::kFeatureNotSupported,
               "CSV quote character must not appear in the NULL specification");
  }
}

}  // namespace

CopyOptions ParseCopyOptions(std::span<const ast::Option> options, bool is_from,
                             std::span<const std::string> column_names) {
  const OptionMap by_name = IndexOptions(options);
  CopyOptions result;
  if (by_name.contains("format")) result.format = ParseFormat(*by_name.at("format"));
  if (result.format == CopyFormat::kCsv) {
    result.delimiter = ',';
    result.null_text = "";
  }
  for (const auto& [name, option] : by_name) {
    CheckApplicability(*option, result.format, is_from);
    if (name == "freeze") ast::GetBooleanOption(*option);
    if (name == "encoding") CheckEncoding(*option);
    if (name == "header") result.header = ParseHeader(*option, is_from);
    if (name == "delimiter") result.delimiter = ParseCharacter(*option);
    if (name == "null") result.null_text = GetValue(*option);
    if (name == "quote") result.quote = ParseCharacter(*option);
    if (name == "force_quote") result.force_quote = ParseColumnFlags(*option, column_names);
    if (name == "force_not_null") result.force_not_null = ParseColumnFlags(*option, column_names);
    if (name == "force_null") result.force_null = ParseColumnFlags(*option, column_names);
  }
  result.escape = by_name.contains("escape") ? ParseCharacter(*by_name.at("escape")) : result.quote;
  if (result.format == CopyFormat::kBinary && result.header != CopyHeader::kAbsent) {
    ThrowError(sqlstate::kFeatureNotSupported, "cannot specify HEADER in BINARY mode");
  }
  CheckCharacters(result);
  return result;
}

}  // namespace tusker::sql
