// Inserts statements between the sections of pg_dump's script, and gives some tables' rows another target.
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
  struct RedirectedTable {
    std::string schema;
    std::string name;
    std::string target;            // It replaces both in the COPY statement.
    std::string appended_columns;  // A list of those that the rows have after the ones that pg_dump names.
    size_t appended_column_count = 0;

    bool operator==(const RedirectedTable&) const = default;
  };
  struct Insertions {
    std::string after_settings;  // Those of pg_dump itself.
    // A script without tables gets neither of these.
    std::string before_rows;
    std::string after_rows;
    std::vector<RedirectedTable> redirected_tables;  // The other tables' appended columns are removed.
  };

  // `data_comment_count` is the number of lines in the definitions that start with kDataCommentPrefix.
  DumpFilter(Insertions insertions, int data_comment_count, std::function<void(std::string_view)> write)
      : insertions_(std::move(insertions)),
        write_(std::move(write)),
        data_comment_count_(data_comment_count) {}

  // Throws std::runtime_error if a redirected table's rows do not have the expected number of columns.
  void AddOutput(std::string_view output);
  // Throws std::runtime_error if the script lacks pg_dump's settings.
  void Finish();

 private:
  enum class Section { kSettings, kDefinitions, kBetweenTables, kCopyStatement, kRows, kRest };

  // In all three, `line` ends with its newline.
  void HandleLine(std::string_view line);
  void HandleCopyStatementLine(std::string_view line);
  void HandleRow(std::string_view line);

  const Insertions insertions_;
  const std::function<void(std::string_view)> write_;
  int data_comment_count_;  // Of those that are still to come.
  Section section_ = Section::kSettings;
  std::string pending_;  // An incomplete line.
  std::string ready_;
  std::string copy_statement_;  // While it is incomplete. A quoted name can have newlines.
  const RedirectedTable* redirected_table_ = nullptr;  // That of the current rows, if any.
  size_t column_count_ = 0;                            // Of those rows in the script.
};

}  // namespace tusker::cli
