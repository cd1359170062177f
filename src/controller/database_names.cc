#include "controller/database_names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

namespace tusker::controller {
namespace {

constexpr size_t kMaxNameIntervalCount = 24;

}  // namespace

DatabaseReference DatabaseReference::Parse(const std::string& text) {
  const size_t dot_index = text.find('.');
  control::DatabaseId id = 0;
  if (dot_index == std::string::npos || !absl::SimpleHexAtoi(text.substr(dot_index + 1), &id)) return {text};
  return {text.substr(0, dot_index), id};
}

bool DatabaseReference::Matches(const DatabaseRecord& record) const {
  return record.assignment.database_name == name && (!id || *id == record.assignment.database_id);
}

std::string FormatQualifiedName(const std::string& name, control::DatabaseId id) {
  return fmt::format("{}.{:016x}", name, id);
}

absl::Status MakeAmbiguousNameError(const std::string& name, const std::vector<std::string>& descriptions) {
  return absl::FailedPreconditionError(
      fmt::format("the name \"{}\" is ambiguous; repeat the command with NAME.ID in its place:\n  {}", name,
                  absl::StrJoin(descriptions, "\n  ")));
}

int64_t GetNameStartTimeUs(const control::Assignment& assignment, int64_t create_time_us) {
  // A rename or an undrop raises the generation to the wall-clock time in milliseconds.
  return std::max(create_time_us, static_cast<int64_t>(assignment.generation * 1000));
}

std::vector<NameInterval> GetNameHistory(const DatabaseRecord& record) {
  const bool is_dropped = record.state == DatabaseState::kDropped;
  if (!record.name_history.empty() || (record.state != DatabaseState::kReady && !is_dropped))
    return record.name_history;
  return {{record.assignment.database_name, GetNameStartTimeUs(record.assignment, record.create_time_us),
           is_dropped ? record.drop_time_us : INT64_MAX}};
}

void UpdateNameHistory(const DatabaseRecord& previous, DatabaseRecord& record, int64_t time_us) {
  std::vector<NameInterval>& history = record.name_history = GetNameHistory(previous);
  const bool was_ready = previous.state == DatabaseState::kReady;
  const bool is_ready = record.state == DatabaseState::kReady;
  if (was_ready == is_ready && previous.assignment.database_name == record.assignment.database_name) return;
  if (was_ready) history.back().end_time_us = time_us;
  if (is_ready) history.push_back({record.assignment.database_name, time_us});
  if (is_ready && previous.state == DatabaseState::kCreating) record.is_name_history_complete = true;
  if (history.size() <= kMaxNameIntervalCount) return;
  history.erase(history.begin());
  record.is_name_history_complete = false;
}

}  // namespace tusker::controller
