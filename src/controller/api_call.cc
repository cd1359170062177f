#include "controller/api_call.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include "common/status.h"

namespace tusker::controller {

using nlohmann::json;

std::optional<int> GetOptionalInteger(const json& object, const char* name) {
  if (!object.contains(name)) return std::nullopt;
  const json& value = object.at(name);
  if (!value.is_number_integer() || value != value.get<int>()) {
    throw std::invalid_argument(fmt::format("{} must be a 32-bit integer", name));
  }
  return value.get<int>();
}

int64_t ParseTimeUs(const json& object, const char* name) {
  absl::Time time;
  std::string error;
  if (!absl::ParseTime(absl::RFC3339_full, object.at(name).get<std::string>(), &time, &error) ||
      time < absl::UnixEpoch() || time == absl::InfiniteFuture()) {
    throw std::invalid_argument(fmt::format("{} must be an RFC 3339 time after 1970", name));
  }
  return absl::ToUnixMicros(time);
}

bool GetBooleanParameter(const json& query, const char* name) {
  const std::string text = absl::AsciiStrToLower(query.value(name, "false"));
  if (text != "true" && text != "false")
    throw std::invalid_argument(fmt::format("{} must be true or false", name));
  return text == "true";
}

size_t GetCountParameter(const json& query, const char* name, size_t default_count, size_t max_count) {
  if (!query.contains(name)) return default_count;
  size_t count = 0;
  if (!absl::SimpleAtoi(query.at(name).get<std::string>(), &count) || count == 0 || count > max_count)
    throw std::invalid_argument(fmt::format("{} must be between 1 and {}", name, max_count));
  return count;
}

std::string AddSettingFields(const std::string& fields) {
  return fields +
         " min_units max_units storage_quota_mib hold_seconds cpu_percent archive_retention_seconds "
         "min_replicas max_replicas";
}

DatabaseSettings ParseSettings(const json& body) {
  return {
      GetOptionalInteger(body, "min_units"),         GetOptionalInteger(body, "max_units"),
      GetOptionalInteger(body, "storage_quota_mib"), GetOptionalInteger(body, "hold_seconds"),
      GetOptionalInteger(body, "cpu_percent"),       GetOptionalInteger(body, "archive_retention_seconds"),
      GetOptionalInteger(body, "min_replicas"),      GetOptionalInteger(body, "max_replicas")};
}

absl::Status CheckKeys(const json& object, const std::string& accepted_names, const char* kind) {
  const std::vector<std::string> names = absl::StrSplit(accepted_names, ' ', absl::SkipEmpty());
  for (const auto& item : object.items()) {
    if (std::ranges::count(names, item.key()) > 0) continue;
    return absl::InvalidArgumentError(fmt::format("unknown {} \"{}\"; this request takes {}", kind,
                                                  item.key(),
                                                  names.empty() ? "none" : absl::StrJoin(names, ", ")));
  }
  return absl::OkStatus();
}

absl::StatusOr<json> MakeEmptyReply(const absl::Status& status) {
  TUSKER_RETURN_IF_ERROR(status);
  return json::object();
}

}  // namespace tusker::controller
