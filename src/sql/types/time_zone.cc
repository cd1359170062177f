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
// tzdata still tells MSK from summer time, unlike the other abbreviations whose offset has changed.
constexpr int32_t kMoscowStandardOffsetSeconds = 3 * 3600;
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

std::string TimeZone::FormatPosixName(int32_t offset_seconds) {
  const std::string text = FormatOffset(offset_seconds);
  return fmt::format("<{}>{}{}", text, offset_seconds < 0 ? '+' : '-', text.substr(1));
}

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
    return make_result(FromOffset(offset), FormatPosixName(offset));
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
  // Every place had its local mean time in the year 1800.
  constexpr int64_t kYear1800Us = -73'048 * kUsPerDay;
  TimeZone zone(&entry->second, 0);
  zone.needs_date_ = zone.GetOffsetSecondsAtUtc(kYear1800Us) != zone.GetOffsetSecondsAtUtc(0);
  return make_result(zone, entry->second.name);
}

std::optional<TimeZone> TimeZone::FindAbbreviation(std::string_view abbreviation) {
  constexpr std::pair<int32_t, std::string_view> kAbbreviationsByMinutes[] = {
      {-600, "hst taht"},
      {-570, "mart"},
      {-540, "akst gamt"},
      {-480, "akdt pst"},
      {-420, "mst pdt"},
      {-360, "cst galt mdt"},
      {-300, "act cdt cot est pet"},
      {-240, "amt ast bot edt"},
      {-210, "nft nst"},
      {-180, "adt bra brt clst gft pmst pyst uyt wgt"},
      {-150, "ndt"},
      {-120, "brst fnt pmdt uyst wgst"},
      {-60, "azot egt fnst"},
      {0, "azost egst gmt uct ut utc wet z zulu"},
      {60, "bst cet met mez wat wetdst"},
      {120, "bdst cest cetdst eet ist mest mesz metdst sast"},
      {180, "eat eest eetdst fet idt"},
      {210, "irt"},
      {240, "msd mut ret sct"},
      {270, "aft"},
      {300, "must mvt pkt tft tjt uzt"},
      {345, "npt"},
      {360, "almt bdt btt kgst pkst uzst xjt yekst"},
      {390, "mmt"},
      {420, "almst cxt ict wast"},
      {480, "awst bnt bort cct hkt myt pht wadt"},
      {525, "acwst"},
      {540, "awsst jayt jst kst pwt ulast wdt"},
      {570, "acst cast"},
      {600, "aest chut ddut kdt ligt mpt pgt trut yapt"},
      {630, "acdt acsst cadt lhst sadt"},
      {660, "aedt aesst pont vut"},
      {720, "fjt gilt mht nzst nzt tvt wakt wft"},
      {765, "chast"},
      {780, "fjst nzdt tot"},
      {825, "chadt"}};
  // Their offsets have changed over time.
  constexpr std::pair<std::string_view, std::string_view> kAbbreviationsByZone[] = {
      {"America/Argentina/Buenos_Aires", "arst art"},
      {"America/Asuncion", "pyt"},
      {"America/Caracas", "vet"},
      {"America/Guyana", "gyt"},
      {"America/Santiago", "clt"},
      {"Antarctica/Davis", "davt"},
      {"Antarctica/Mawson", "mawt"},
      {"Asia/Anadyr", "anast anat"},
      {"Asia/Ashgabat", "tmt"},
      {"Asia/Baku", "azst azt"},
      {"Asia/Bishkek", "kgt"},
      {"Asia/Colombo", "lkt"},
      {"Asia/Irkutsk", "irkst irkt"},
      {"Asia/Kamchatka", "petst pett"},
      {"Asia/Krasnoyarsk", "krast krat"},
      {"Asia/Magadan", "magst magt"},
      {"Asia/Novosibirsk", "novst novt"},
      {"Asia/Omsk", "omsst omst"},
      {"Asia/Singapore", "sgt"},
      {"Asia/Tbilisi", "gest get"},
      {"Asia/Ulaanbaatar", "ulat"},
      {"Asia/Vladivostok", "vlast vlat"},
      {"Asia/Yakutsk", "yakst yakt"},
      {"Asia/Yekaterinburg", "yekt"},
      {"Asia/Yerevan", "amst"},
      {"Atlantic/Stanley", "fkst fkt"},
      {"Australia/Lord_Howe", "lhdt"},
      {"Europe/Moscow", "msk"},
      {"Europe/Volgograd", "volt"},
      {"Indian/Chagos", "iot"},
      {"Pacific/Easter", "easst east"},
      {"Pacific/Fakaofo", "tkt"},
      {"Pacific/Kiritimati", "lint"},
      {"Pacific/Kosrae", "kost"},
      {"Pacific/Niue", "nut"},
      {"Pacific/Rarotonga", "ckt"}};
  const std::string word = ToLowerCase(abbreviation);
  for (const auto& [minutes, words] : kAbbreviationsByMinutes) {
    if (ContainsWord(words, word)) return FromOffset(minutes * 60);
  }
  for (const auto& [name, words] : kAbbreviationsByZone) {
    if (!ContainsWord(words, word)) continue;
    std::optional<TimeZone> zone = Find(name);
    if (zone) zone->needs_date_ = false;
    if (zone && word == "msk") zone->offset_seconds_ = kMoscowStandardOffsetSeconds;
    return zone;
  }
  return {};
}

int32_t TimeZone::GetOffsetSecondsAtUtc(int64_t utc_us) const {
  if (rules_ == nullptr) return offset_seconds_;
  const absl::TimeZone::CivilInfo info = rules_->zone.At(ConvertToTime(utc_us));
  return offset_seconds_ == 0 || std::string_view(info.zone_abbr) == "MSK" ? info.offset : offset_seconds_;
}

int32_t TimeZone::GetOffsetSecondsAtLocal(int64_t local_us) const {
  if (rules_ == nullptr) return offset_seconds_;
  const int64_t seconds = DivideFloor(local_us, kUsPerSecond);
  const absl::TimeZone::TimeInfo info = rules_->zone.At(absl::CivilSecond(2000, 1, 1) + seconds);
  const int64_t utc_seconds = absl::ToUnixSeconds(std::max(info.pre, info.post)) - kEpochUnixSeconds;
  return offset_seconds_ == 0 ? static_cast<int32_t>(seconds - utc_seconds)
                              : GetOffsetSecondsAtUtc(utc_seconds * kUsPerSecond);
}

std::string TimeZone::GetAbbreviationAtUtc(int64_t utc_us, std::string_view canonical_name) const {
  if (rules_ != nullptr) return rules_->zone.At(ConvertToTime(utc_us)).zone_abbr;
  if (canonical_name.starts_with('<'))
    return std::string(canonical_name.substr(1, canonical_name.find('>') - 1));
  return {canonical_name.begin(), std::ranges::find_if_not(canonical_name, IsLetter)};
}

}  // namespace tusker::sql
