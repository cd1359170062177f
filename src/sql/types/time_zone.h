#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tusker::sql {

// A zone of the system's tzdata, or a fixed offset. Trivially copyable, 16 bytes. The default is UTC.
// Timestamps are finite and in microseconds since 2000-01-01. Offsets are positive east of Greenwich.
class TimeZone {
 public:
  constexpr TimeZone() = default;
  static constexpr TimeZone FromOffset(int32_t offset_seconds) { return {nullptr, offset_seconds}; }

  // The value of SET TIME ZONE: a tzdata name in any letter case, a number of hours, or a POSIX name without
  // daylight saving rules such as "UTC+3". Stores what SHOW prints in `canonical_name`, unless that is null.
  static std::optional<TimeZone> Find(std::string_view name, std::string* canonical_name = nullptr);
  // The name of a fixed offset, such as "<+03>-03".
  static std::string FormatPosixName(int32_t offset_seconds);
  // An abbreviation such as "CEST", in any letter case.
  static std::optional<TimeZone> FindAbbreviation(std::string_view abbreviation);

  // Whether it was given by a name such as Europe/Paris, and its offset depends on the date.
  bool NeedsDate() const { return needs_date_; }
  int32_t GetOffsetSecondsAtUtc(int64_t utc_us) const;
  // A skipped local time has the offset before the transition, and a repeated one the offset after it.
  int32_t GetOffsetSecondsAtLocal(int64_t local_us) const;
  // `canonical_name` is as from Find. A fixed offset has its abbreviation only there.
  std::string GetAbbreviationAtUtc(int64_t utc_us, std::string_view canonical_name) const;

 private:
  struct Rules;  // Loaded on first use and never freed.

  constexpr TimeZone(const Rules* rules, int32_t offset_seconds)
      : rules_(rules), offset_seconds_(offset_seconds) {}

  const Rules* rules_ = nullptr;
  int32_t offset_seconds_ =
      0;  // With rules, set only for MSK: its offset while Moscow used another abbreviation.
  bool needs_date_ = false;
};

}  // namespace tusker::sql
