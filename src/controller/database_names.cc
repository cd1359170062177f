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

std::vector<NameInterval> GetNameHistory(const DatabaseRecord& record) {
  if (!record.name_history.empty() || record.state != DatabaseState::kReady) return record.name_history;
  // A rename raises the version to the wall-clock time.
  return {{record.assignment.database_name, std::max<int64_t>(record.create_time_us, record.version)}};
}

void UpdateNameHistory(const DatabaseRecord& previous, DatabaseRecord& record, int64_t time_us) {
  std::vector<NameInterval>& history = record.name_history = GetNameHistory(previous);
  const bool was_ready = previous.state == DatabaseState::kReady;
  const bool is_ready = record.state == DatabaseState::kReady;
  if (was_ready == is_ready && previous.assignment.database_name == record.assignment.database_name) return;
  if (was_ready) history.back().end_time_us = time_us;
  if (is_ready) history.push_back({record.assignment.database_name, time_us});
  if (history.size() > kMaxNameIntervalCount) history.erase(history.begin());
}

}  // namespace tusker::controller
