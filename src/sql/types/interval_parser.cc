// Reads intervals: "1 day 2 hours ago", "1-2 3 4:05:06" and ISO 8601's "P1Y2M3DT4H5M6S".
#include <algorithm>
#include <charconv>
#include <cmath>

#include "common/error.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxInputBytes = 256;

class IntervalParser {
 public:
  IntervalParser(std::string_view text, int32_t typmod, bool accepts_iso_plus_sign)
      : text_(text),
        rest_(TrimSpace(text)),
        field_mask_(typmod < 0 ? kIntervalAllFields : typmod >> 16),
        accepts_iso_plus_sign_(accepts_iso_plus_sign) {}

  Interval Parse() {
    if (text_.size() > kMaxInputBytes) FailSyntax();
    if (Consume('P')) {
      ParseIsoDuration();
    } else {
      ParseFields();
      if (seen_units_ == 0) FailSyntax();
    }
    const Interval interval = CheckInterval(time_us_, days_, months_);
    return is_ago_ ? NegateInterval(interval) : interval;
  }

 private:
  // Both parts have the quantity's sign.
  struct Quantity {
    int64_t whole = 0;
    double fraction = 0;
    int sign = 1;

    bool Exceeds(int64_t magnitude) const { return whole > magnitude || whole < -magnitude; }
  };

  [[noreturn]] void FailSyntax() const {
    ThrowError(sqlstate::kInvalidDatetimeFormat, "invalid input syntax for type interval: \"{}\"", text_);
  }
  [[noreturn]] void FailRange() const {
    ThrowError(sqlstate::kIntervalFieldOverflow, "interval field value out of range: \"{}\"", text_);
  }

  char Peek() const { return rest_.empty() ? '\0' : rest_[0]; }

  bool Consume(char expected) {
    if (Peek() != expected) return false;
    rest_.remove_prefix(1);
    return true;
  }

  std::string_view ReadWhile(bool (*predicate)(char)) {
    const std::string_view run =
        rest_.substr(0, std::find_if_not(rest_.begin(), rest_.end(), predicate) - rest_.begin());
    rest_.remove_prefix(run.size());
    return run;
  }

  Quantity ReadUnsigned(int sign) {
    Quantity quantity{.sign = sign};
    const std::string_view digits = ReadWhile(IsDigit);
    if (digits.empty() && Peek() != '.') FailSyntax();
    uint64_t magnitude = 0;
    if (std::from_chars(digits.begin(), digits.end(), magnitude).ec == std::errc::result_out_of_range)
      FailRange();
    quantity.whole = static_cast<int64_t>(Int128{magnitude} * sign);
    if (quantity.whole != Int128{magnitude} * sign) FailRange();
    if (const char* point = rest_.data(); Consume('.'))
      std::from_chars(point, ReadWhile(IsDigit).end(), quantity.fraction);
    quantity.fraction *= sign;
    return quantity;
  }

  Quantity ReadSigned() {
    const bool is_negative = Consume('-');
    if (is_negative || Consume('+')) ReadWhile(IsSpace);
    return ReadUnsigned(is_negative ? -1 : 1);
  }

  // PostgreSQL reads a number of an ISO 8601 duration as a double, which rounds one of over 15 digits.
  Quantity ReadIsoNumber() {
    constexpr double kMaxMagnitude = 1e15;
    if (accepts_iso_plus_sign_ && Peek() == '+') return ReadSigned();
    if (!IsDigit(Peek()) && Peek() != '-' && Peek() != '.') FailSyntax();
    double number = 0;
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), number);
    if (error != std::errc()) FailSyntax();
    if (!(std::abs(number) <= kMaxMagnitude)) FailRange();
    rest_.remove_prefix(end - rest_.begin());
    return {static_cast<int64_t>(number), number - std::trunc(number), number < 0 ? -1 : 1};
  }

  void AddTime(int64_t whole, double fraction, int64_t unit_us) {
    const double fraction_us = fraction * static_cast<double>(unit_us);
    const double remainder = fraction_us - std::trunc(fraction_us);
    time_us_ +=
        Int128{whole} * unit_us + static_cast<int64_t>(fraction_us) + (remainder > 0.5) - (remainder < -0.5);
    if (time_us_ != static_cast<int64_t>(time_us_)) FailRange();
  }

  void AddDays(int64_t whole, double fraction, int unit_days) {
    fraction *= unit_days;
    days_ += whole * unit_days + static_cast<int64_t>(fraction);
    if (days_ != static_cast<int32_t>(days_)) FailRange();
    AddTime(0, fraction - std::trunc(fraction), kUsPerDay);
  }

  void AddYears(Quantity quantity, int unit_years) {
    if (std::abs(quantity.whole * unit_years) > INT32_MAX) FailRange();
    months_ += quantity.whole * unit_years * 12 + std::lrint(quantity.fraction * unit_years * 12);
  }

  void Add(Quantity quantity, TimeUnit unit) {
    const uint32_t bit = 1U << static_cast<int>(unit);
    if ((seen_units_ & bit) != 0) FailSyntax();
    seen_units_ |= bit;
    if (unit >= TimeUnit::kDay && quantity.whole != static_cast<int32_t>(quantity.whole)) FailRange();
    constexpr int64_t kUnitUs[] = {1, 1000, kUsPerSecond, kUsPerMinute, kUsPerHour};
    constexpr int kUnitYears[] = {1, 10, 100, 1000};
    if (unit <= TimeUnit::kHour) {
      AddTime(quantity.whole, quantity.fraction, kUnitUs[static_cast<int>(unit)]);
    } else if (unit <= TimeUnit::kWeek) {
      AddDays(quantity.whole, quantity.fraction, unit == TimeUnit::kWeek ? 7 : 1);
    } else if (unit == TimeUnit::kMonth) {
      months_ += quantity.whole;
      AddDays(0, quantity.fraction, kDaysPerMonth);
    } else if (unit >= TimeUnit::kYear && unit <= TimeUnit::kMillennium) {
      AddYears(quantity, kUnitYears[static_cast<int>(unit) - static_cast<int>(TimeUnit::kYear)]);
    } else {
      FailSyntax();
    }
  }

  // The rest of hh:mm, hh:mm:ss.f or mm:ss.f, after the first colon.
  void ParseClock(Quantity hours) {
    Quantity minutes = ReadUnsigned(hours.sign);
    Quantity seconds;
    if (Consume(':')) {
      seconds = ReadUnsigned(hours.sign);
    } else if (minutes.fraction != 0 || field_mask_ == (kIntervalMinute | kIntervalSecond)) {
      seconds = std::exchange(minutes, std::exchange(hours, {}));
    }
    if (hours.fraction != 0 || minutes.fraction != 0) FailSyntax();
    if (minutes.Exceeds(59) || seconds.Exceeds(60)) FailRange();
    Add(hours, TimeUnit::kHour);
    Add(minutes, TimeUnit::kMinute);
    Add(seconds, TimeUnit::kSecond);
  }

  TimeUnit GetDefaultUnit() const {
    if ((field_mask_ & kIntervalSecond) != 0) return TimeUnit::kSecond;
    if ((field_mask_ & kIntervalMinute) != 0) return TimeUnit::kMinute;
    if ((field_mask_ & kIntervalHour) != 0) return TimeUnit::kHour;
    if ((field_mask_ & kIntervalDay) != 0) return TimeUnit::kDay;
    return (field_mask_ & kIntervalMonth) != 0 ? TimeUnit::kMonth : TimeUnit::kYear;
  }

  void ParseFields() {
    // A number without a unit counts days if hours follow it, and has the default unit if it is last.
    std::optional<Quantity> pending;
    while (ReadWhile([](char byte) { return IsSpace(byte) || byte == ',' || byte == '@'; }), !rest_.empty()) {
      if (IsLetter(Peek())) {
        if (!EqualsIgnoringCase(ReadWhile(IsLetter), "ago") || pending) FailSyntax();
        is_ago_ = true;
        continue;
      }
      const Quantity quantity = ReadSigned();
      const std::optional<Quantity> days = std::exchange(pending, std::nullopt);
      if (days) Add(*days, TimeUnit::kDay);
      if (Consume(':')) {
        ParseClock(quantity);
        continue;
      }
      if (!days && quantity.fraction == 0 && Consume('-')) {
        const Quantity months = ReadUnsigned(quantity.sign);
        if (months.Exceeds(11)) FailRange();
        if (months.fraction != 0 || Peek() == '-') FailSyntax();
        Add(quantity, TimeUnit::kYear);
        Add(months, TimeUnit::kMonth);
        continue;
      }
      ReadWhile(IsSpace);
      std::optional<TimeUnit> unit = GetDefaultUnit();
      if (IsLetter(Peek())) {
        unit = FindTimeUnit(ToLowerCase(ReadWhile(IsLetter)));
      } else if (!rest_.empty() && !days) {
        pending = quantity;
        continue;
      }
      if (!unit || (days && unit != TimeUnit::kHour)) FailSyntax();
      Add(quantity, *unit);
    }
    if (pending) Add(*pending, GetDefaultUnit());
  }

  void ParseIsoDuration() {
    constexpr TimeUnit kDateUnits[] = {TimeUnit::kYear, TimeUnit::kMonth, TimeUnit::kDay, TimeUnit::kWeek};
    constexpr TimeUnit kTimeUnits[] = {TimeUnit::kHour, TimeUnit::kMinute, TimeUnit::kSecond};
    bool is_time = false;
    bool has_designator = false;
    if (rest_.empty()) FailSyntax();
    while (!rest_.empty()) {
      seen_units_ = 0;  // Repeated units add up.
      if (Consume('T')) {
        has_designator = false;
        is_time = true;
        continue;
      }
      const TimeUnit* units = is_time ? kTimeUnits : kDateUnits;
      const std::string_view digits = rest_.substr(rest_.starts_with('-'));
      const size_t digit_count = std::ranges::find_if_not(digits, IsDigit) - digits.begin();
      const Quantity quantity = ReadIsoNumber();
      if (const size_t index = std::string_view(is_time ? "HMS" : "YMDW").find(Peek());
          index != std::string_view::npos) {
        rest_.remove_prefix(1);
        Add(quantity, units[index]);
        has_designator = true;
        continue;
      }
      if (has_designator) FailSyntax();
      if (digit_count == (is_time ? 6 : 8) && (rest_.empty() || Peek() == 'T')) {
        // The basic format, P00010203T040506. PostgreSQL reads a fraction of its time as microseconds.
        Add({quantity.whole / 10'000}, units[0]);
        Add({quantity.whole / 100 % 100}, units[1]);
        Add({quantity.whole % 100}, units[2]);
        AddTime(0, quantity.fraction, is_time ? 1 : kUsPerDay);
        continue;
      }
      // The extended format, P0001-02-03T04:05:06.
      Add(quantity, units[0]);
      for (int index = 1; index < 3 && Consume(is_time ? ':' : '-'); ++index)
        Add(ReadIsoNumber(), units[index]);
      if (!rest_.empty() && Peek() != 'T') FailSyntax();
    }
  }

  const std::string_view text_;
  std::string_view rest_;
  const int field_mask_;
  const bool accepts_iso_plus_sign_;
  uint32_t seen_units_ = 0;
  bool is_ago_ = false;
  Int128 time_us_ = 0;
  int64_t days_ = 0;
  int64_t months_ = 0;
};

}  // namespace

Interval ParseInterval(std::string_view text, int32_t typmod, bool accepts_iso_plus_sign) {
  return IntervalParser(text, typmod, accepts_iso_plus_sign).Parse();
}

}  // namespace tusker::sql
