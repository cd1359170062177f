// Inserts statements between the sections of pg_dump's script, and moves some tables' rows to the end of
// theirs.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace tusker::cli {

// The line that precedes each table's rows.
inline constexpr std::string_view kDataCommentPrefix = "-- Data for Name: ";

class DumpFilter {
 public:
  struct Insertions {
    std::string after_settings;  // Those of pg_dump itself.
    // A script without tables gets neither of these.
    std::string before_rows;
    std::string after_rows;
    std::vector<std::string> late_table_names;  // Qualified and quoted. Their rows follow the others'.
  };
  struct Output {
    std::function<void(std::string_view)> write;
    std::function<void(std::string_view)> save_late_rows;
    std::function<void()> write_late_rows;  // All that were saved.
  };

  // `data_comment_count` is the number of lines in the definitions that start with kDataCommentPrefix.
  DumpFilter(Insertions insertions, int data_comment_count, Output output)
      : insertions_(std::move(insertions)),
        output_(std::move(output)),
        data_comment_count_(data_comment_count) {}

  void AddOutput(std::string_view output);
  // Throws std::runtime_error if the script lacks pg_dump's settings.
  void Finish();

 private:
  enum class Section { kSettings, kDefinitions, kBetweenTables, kRows, kLateRows, kRest };

  // `line` ends with its newline.
  void HandleLine(std::string_view line);
  void EndRows();
  void Flush();

  const Insertions insertions_;
  const Output output_;
  int data_comment_count_;  // Of those that are still to come.
  Section section_ = Section::kSettings;
  std::string pending_;  // An incomplete line.
  std::string ready_;
  std::string late_rows_;
};

}  // namespace tusker::cli
