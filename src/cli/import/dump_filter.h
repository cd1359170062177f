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
    // These two require that no definition has a line that starts with kDataCommentPrefix.
    std::string before_rows;
    std::string after_rows;
  };

  DumpFilter(Insertions insertions, std::function<void(std::string_view)> write)
      : insertions_(std::move(insertions)), write_(std::move(write)) {}

  void AddOutput(std::string_view output);
  // Throws std::runtime_error if the script lacks pg_dump's settings.
  void Finish();

 private:
  enum class Section { kSettings, kDefinitions, kBetweenTables, kRows, kRest };

  // `line` starts at `offset` in `pending_`. Returns the length of what it has inserted.
  size_t HandleLine(size_t offset, std::string_view line);

  const Insertions insertions_;
  const std::function<void(std::string_view)> write_;
  Section section_ = Section::kSettings;
  std::string pending_;  // An incomplete line.
};

}  // namespace tusker::cli
