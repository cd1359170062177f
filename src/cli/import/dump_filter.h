// Inserts statements between the sections of pg_dump's script.
#pragma once

#include <functional>
#include <string>
#include <string_view>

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
  };

  // `data_comment_count` is the number of lines in the definitions that start with kDataCommentPrefix.
  DumpFilter(Insertions insertions, int data_comment_count, std::function<void(std::string_view)> write)
      : insertions_(std::move(insertions)),
        write_(std::move(write)),
        data_comment_count_(data_comment_count) {}

  void AddOutput(std::string_view output);
  // Throws std::runtime_error if the script lacks pg_dump's settings.
  void Finish();

 private:
  enum class Section { kSettings, kDefinitions, kBetweenTables, kRows, kRest };

  // `line` starts at `offset` in `pending_`. Returns the length of what it has inserted.
  size_t HandleLine(size_t offset, std::string_view line);

  const Insertions insertions_;
  const std::function<void(std::string_view)> write_;
  int data_comment_count_;  // Of those that are still to come.
  Section section_ = Section::kSettings;
  std::string pending_;  // An incomplete line.
};

}  // namespace tusker::cli
