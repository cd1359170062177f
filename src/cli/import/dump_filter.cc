#include "cli/import/dump_filter.h"

#include <stdexcept>

namespace tusker::cli {

void DumpFilter::AddOutput(std::string_view output) {
  size_t start_offset = 0;
  size_t end_offset = pending_.size();
  pending_ += output;
  while ((end_offset = pending_.find('\n', end_offset)) != std::string::npos) {
    const std::string_view line = std::string_view(pending_).substr(start_offset, end_offset - start_offset);
    end_offset += HandleLine(start_offset, line) + 1;
    start_offset = end_offset;
  }
  write_(std::string_view(pending_).substr(0, start_offset));
  pending_.erase(0, start_offset);
}

size_t DumpFilter::HandleLine(size_t offset, std::string_view line) {
  const auto enter_section = [&](Section section, size_t insertion_offset, std::string_view statements) {
    section_ = section;
    pending_.insert(insertion_offset, statements);
    return statements.size();
  };
  if (section_ == Section::kSettings && line == "SET row_security = off;")
    return enter_section(Section::kDefinitions, offset + line.size() + 1, insertions_.after_settings);
  if (section_ == Section::kDefinitions && line.starts_with(kDataCommentPrefix) && data_comment_count_-- == 0)
    return enter_section(Section::kBetweenTables, offset, insertions_.before_rows);
  if (section_ == Section::kBetweenTables && line.starts_with("-- Name: "))
    return enter_section(Section::kRest, offset, insertions_.after_rows);
  if (section_ == Section::kBetweenTables && line.starts_with("COPY ")) section_ = Section::kRows;
  if (section_ == Section::kRows && line == "\\.") section_ = Section::kBetweenTables;
  return 0;
}

void DumpFilter::Finish() {
  if (section_ == Section::kSettings)
    throw std::runtime_error("the output of pg_dump lacks its usual settings");
  write_(pending_);
  if (section_ == Section::kBetweenTables) write_(insertions_.after_rows);
}

}  // namespace tusker::cli
