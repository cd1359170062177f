#include "cli/import/dump_filter.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

namespace tusker::cli {
namespace {

// The keywords and identifiers of a COPY statement of pg_dump, with their quotes.
std::vector<std::string> SplitWords(std::string_view statement) {
  std::vector<std::string> words(1);
  bool is_quoted = false;
  for (const char character : statement) {
    if (character == '"') is_quoted = !is_quoted;
    if (is_quoted || std::string_view(" .,();\n").find(character) == std::string_view::npos) {
      words.back() += character;
    } else if (!words.back().empty()) {
      words.emplace_back();
    }
  }
  words.pop_back();
  return words;
}

std::string UnquoteIdentifier(const std::string& word) {
  return word.starts_with('"') ? absl::StrReplaceAll(word.substr(1, word.size() - 2), {{"\"\"", "\""}})
                               : word;
}

// The first `field_count` fields of `line`, without its newline.
std::string_view TakeFields(std::string_view line, size_t field_count) {
  size_t next_offset = 0;
  for (size_t index = 0; index < field_count && next_offset < line.size(); ++index)
    next_offset = std::min(line.find('\t', next_offset), line.size() - 1) + 1;
  return line.substr(0, std::max<size_t>(next_offset, 1) - 1);
}

}  // namespace

void DumpFilter::AddOutput(std::string_view output) {
  size_t start_offset = 0;
  size_t end_offset = pending_.size();
  pending_ += output;
  while ((end_offset = pending_.find('\n', end_offset)) != std::string::npos) {
    ++end_offset;
    HandleLine(std::string_view(pending_).substr(start_offset, end_offset - start_offset));
    start_offset = end_offset;
  }
  pending_.erase(0, start_offset);
  write_(ready_);
  ready_.clear();
}

void DumpFilter::HandleLine(std::string_view line) {
  if (section_ == Section::kRows && line != "\\.\n") return HandleRow(line);
  if (section_ == Section::kCopyStatement ||
      (section_ == Section::kBetweenTables && line.starts_with("COPY ")))
    return HandleCopyStatementLine(line);
  if (section_ == Section::kDefinitions && line.starts_with(kDataCommentPrefix) &&
      data_comment_count_-- == 0) {
    section_ = Section::kBetweenTables;
    ready_ += insertions_.before_rows;
  } else if (section_ == Section::kBetweenTables && line.starts_with("-- Name: ")) {
    section_ = Section::kRest;
    ready_ += insertions_.after_rows;
  }
  ready_ += line;
  if (section_ == Section::kSettings && line == "SET row_security = off;\n") {
    section_ = Section::kDefinitions;
    ready_ += insertions_.after_settings;
  } else if (section_ == Section::kRows) {
    section_ = Section::kBetweenTables;
  }
}

void DumpFilter::HandleCopyStatementLine(std::string_view line) {
  copy_statement_ += line;
  section_ = std::ranges::count(copy_statement_, '"') % 2 != 0 ? Section::kCopyStatement : Section::kRows;
  if (section_ != Section::kRows) return;
  const std::string statement = std::exchange(copy_statement_, {});
  const std::vector<std::string> words = SplitWords(statement);  // COPY schema table [column...] FROM stdin
  if (words.size() < 5)
    throw std::runtime_error("the output of pg_dump has an unknown statement: " + statement);
  std::vector<std::string> columns(words.begin() + 3, words.end() - 2);
  column_count_ = columns.size();
  const auto table = std::ranges::find_if(insertions_.redirected_tables, [&](const RedirectedTable& each) {
    return each.schema == UnquoteIdentifier(words[1]) && each.name == UnquoteIdentifier(words[2]);
  });
  redirected_table_ = table != insertions_.redirected_tables.end() ? &*table : nullptr;
  if (redirected_table_ == nullptr) {
    ready_ += statement;
    return;
  }
  column_count_ += table->appended_column_count;
  if (table->appended_column_count > 0) columns.push_back(table->appended_columns);
  ready_ += fmt::format("COPY {} {} FROM stdin;\n", table->target,
                        columns.empty() ? "" : "(" + absl::StrJoin(columns, ", ") + ")");
}

void DumpFilter::HandleRow(std::string_view line) {
  if (redirected_table_ != nullptr &&
      static_cast<size_t>(std::ranges::count(line, '\t')) + 1 != std::max<size_t>(column_count_, 1)) {
    throw std::runtime_error(fmt::format(
        "the generated columns of table {} changed during the dump. Repeat it", redirected_table_->name));
  }
  ready_ += TakeFields(line, column_count_);
  ready_ += '\n';
}

void DumpFilter::Finish() {
  if (section_ == Section::kSettings)
    throw std::runtime_error("the output of pg_dump lacks its usual settings");
  ready_ += pending_;
  if (section_ == Section::kBetweenTables) ready_ += insertions_.after_rows;
  write_(ready_);
}

}  // namespace tusker::cli
