#include "cli/import/dump_filter.h"

#include <algorithm>
#include <stdexcept>

namespace tusker::cli {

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
  Flush();
}

void DumpFilter::HandleLine(std::string_view line) {
  if (section_ == Section::kDefinitions && line.starts_with(kDataCommentPrefix) &&
      data_comment_count_-- == 0) {
    section_ = Section::kBetweenTables;
    ready_ += insertions_.before_rows;
  } else if (section_ == Section::kBetweenTables && line.starts_with("-- Name: ")) {
    EndRows();
  } else if (section_ == Section::kBetweenTables && line.starts_with("COPY ")) {
    const bool is_late = std::ranges::any_of(insertions_.late_table_names, [&](const std::string& name) {
      return line.starts_with("COPY " + name + " ");
    });
    section_ = is_late ? Section::kLateRows : Section::kRows;
  }
  (section_ == Section::kLateRows ? late_rows_ : ready_) += line;
  if (section_ == Section::kSettings && line == "SET row_security = off;\n") {
    section_ = Section::kDefinitions;
    ready_ += insertions_.after_settings;
  } else if ((section_ == Section::kRows || section_ == Section::kLateRows) && line == "\\.\n") {
    section_ = Section::kBetweenTables;
  }
}

void DumpFilter::EndRows() {
  section_ = Section::kRest;
  Flush();
  output_.write_late_rows();
  ready_ += insertions_.after_rows;
}

void DumpFilter::Flush() {
  output_.write(ready_);
  ready_.clear();
  if (!late_rows_.empty()) output_.save_late_rows(late_rows_);
  late_rows_.clear();
}

void DumpFilter::Finish() {
  if (section_ == Section::kSettings)
    throw std::runtime_error("the output of pg_dump lacks its usual settings");
  ready_ += pending_;
  if (section_ == Section::kBetweenTables) EndRows();
  Flush();
}

}  // namespace tusker::cli
