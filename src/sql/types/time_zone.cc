#include "sql/types/time_zone.h"

#include <absl/time/time.h>
#include <dirent.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <memory>
#include <mutex>

#include "common/error.h"
#include "sql/types/datetime.h"
#include "sql/types/text.h"

namespace tusker::sql {

struct TimeZone::Rules {
  std::string name;
  absl::TimeZone zone;
};

namespace {

constexpr char kZoneDirectory[] = "/usr/share/zoneinfo/";
constexpr size_t kMaxNameBytes = 64;
constexpr int32_t kMaxPosixOffsetSeconds = 168 * 3600;

// Restores the letter case of `name` from the directory entries. Names that start with a dot never match, so
// the result is inside kZoneDirectory.
std::optional<std::string> FindZoneFile(std::string_view name) {
  std::string path;
  while (true) {
    const std::string_view component = name.substr(0, name.find('/'));
    const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir((kZoneDirectory + path).c_str()), closedir);
    if (directory == nullptr || component.starts_with('.')) return {};
    const dirent* entry = readdir(directory.get());
    while (entry != nullptr && !EqualsIgnoringCase(entry->d_name, component))
      entry = readdir(directory.get());
    if (entry == nullptr) return {};
    path += entry->d_name;
    if (component.size() == name.size()) return entry->d_type == DT_DIR ? std::nullopt : std::optional(path);
    path += '/';
    name.remove_prefix(component.size() + 1);
  }
}

// "UTC+3", "<+03>-03" or "+03:00". POSIX counts offsets west of Greenwich; the result counts east.
std::optional<int32_t> ParsePosixOffset(std::string_view name) {
  if (name.starts_with('<')) {
    name.remove_prefix(std::min(name.find('>'), name.size() - 1) + 1);
  } else {
    while (!name.empty() && IsLetter(name[0])) name.remove_prefix(1);
  }
  const bool is_east = name.starts_with('-');
  if (is_east || name.starts_with('+')) name.remove_prefix(1);
  int32_t seconds = 0;
  for (const int32_t unit : {3600, 60, 1}) {
    uint8_t count = 0;
    const auto [end, error] = std::from_chars(name.begin(), name.end(), count);
    if (error != std::errc() || (unit < 3600 && count > 59)) return {};
    seconds += count * unit;
    name.remove_prefix(end - name.begin());
    if (name.empty() && seconds < kMaxPosixOffsetSeconds) return is_east ? seconds : -seconds;
    if (!name.starts_with(':')) return {};
    name.remove_prefix(1);
  }
  return {};
}

std::string FormatOffset(int32_t offset_seconds) {
  std::string text;
  AppendZoneOffset(offset_seconds, DatetimeStyle::kIso, text);
  return text;
}

absl::Time ConvertToTime(int64_t timestamp) {
  return absl::FromUnixSeconds(DivideFloor(timestamp, kUsPerSecond) + kEpochUnixSeconds);
}

}  // namespace

std::optional<TimeZone> TimeZone::Find(std::string_view name, std::string* canonical_name) {
  const auto make_result = [canonical_name](TimeZone zone, std::string_view zone_name) {
    if (canonical_name != nullptr) *canonical_name = zone_name;
    return zone;
  };
  if (name.empty() || name.size() > kMaxNameBytes) return {};
  if (EqualsIgnoringCase(name, "utc")) return make_result({}, "UTC");
  double hours = 0;
  if (const auto [end, error] = std::from_chars(name.begin() + name.starts_with('+'), name.end(), hours);
      error == std::errc() && end == name.end()) {
    if (!(std::abs(hours) * 3600 < kMaxPosixOffsetSeconds)) return {};
    const auto offset = static_cast<int32_t>(hours * 3600);
    const std::string text = FormatOffset(offset);
    return make_result(FromOffset(offset),
                       fmt::format("<{}>{}{}", text, offset < 0 ? '+' : '-', text.substr(1)));
  }

  // Bounded by the number of files in tzdata.
  static std::mutex mutex;
  static auto& loaded_zones = *new std::map<std::string, Rules>;
  const std::string key = ToLowerCase(name);
  const std::lock_guard lock(mutex);
  auto entry = loaded_zones.find(key);
  if (entry == loaded_zones.end()) {
    const std::optional<std::string> path = FindZoneFile(name);
    absl::TimeZone zone;
    if (!path || !absl::LoadTimeZone(kZoneDirectory + *path, &zone)) {
      const std::optional<int32_t> offset = ParsePosixOffset(name);
      return offset ? std::optional(make_result(FromOffset(*offset), ToUpperCase(name))) : std::nullopt;
    }
    entry = loaded_zones.emplace(key, Rules{*path, zone}).first;
  }
  return make_result({&entry->second, 0}, entry->second.name);
}

std::optional<TimeZone> TimeZone::FindAbbreviation(std::string_view abbreviation) {
  constexpr std::pair<int32_t, std::string_view> kAbbreviationsByMinutes[] = {
      {0, "z zulu ut utc uct gmt wet"},
      {60, "cet met mez bst wat wetdst"},
      {120, "cest mest mesz eet sast ist cetdst"},
      {180, "eest msk eat idt eetdst"},
      {300, "pkt"},
      {420, "ict"},
      {480, "awst hkt sgt myt pht"},
      {540, "jst kst"},
      {570, "acst"},
      {600, "aest"},
      {630, "acdt"},
      {660, "aedt"},
      {720, "nzst nzt"},
      {780, "nzdt"},
      {-120, "brst"},
      {-150, "ndt"},
      {-180, "adt brt art"},
      {-210, "nst"},
      {-240, "edt ast"},
      {-300, "est cdt cot"},
      {-360, "cst mdt"},
      {-420, "mst pdt"},
      {-480, "pst akdt"},
      {-540, "akst"},
      {-600, "hst"}};
  const std::string word = ToLowerCase(abbreviation);
  for (const auto& [minutes, words] : kAbbreviationsByMinutes) {
    if (ContainsWord(words, word)) return FromOffset(minutes * 60);
  }
  return {};
}

int32_t TimeZone::GetOffsetSecondsAtUtc(int64_t utc_us) const {
  return rules_ == nullptr ? offset_seconds_ : rules_->zone.At(ConvertToTime(utc_us)).offset;
}

int32_t TimeZone::GetOffsetSecondsAtLocal(int64_t local_us) const {
  if (rules_ == nullptr) return offset_seconds_;
  const int64_t seconds = DivideFloor(local_us, kUsPerSecond);
  const absl::TimeZone::TimeInfo info = rules_->zone.At(absl::CivilSecond(2000, 1, 1) + seconds);
  return static_cast<int32_t>(seconds + kEpochUnixSeconds -
                              absl::ToUnixSeconds(std::max(info.pre, info.post)));
}

std::string TimeZone::GetAbbreviationAtUtc(int64_t utc_us) const {
  if (rules_ != nullptr) return rules_->zone.At(ConvertToTime(utc_us)).zone_abbr;
  return offset_seconds_ == 0 ? "UTC" : FormatOffset(offset_seconds_);
}

}  // namespace tusker::sql
