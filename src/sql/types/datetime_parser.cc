// Reads dates, times and timestamps: ISO 8601, SQL, RFC 2822, month names, compact forms and special words.
#include <algorithm>
#include <charconv>
#include <cmath>

#include "common/error.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxInputBytes = 200;

// The index of the name of which `word` is the whole or a usual abbreviation, or -1.
int FindName(std::span<const std::string_view> names, std::string_view word) {
  if (word == "weds") word = "wed";
  const bool is_abbreviation = word.size() == 3 || ContainsWord("sept tues thur thurs", word);
  for (size_t index = 0; index < names.size(); ++index) {
    if (EqualsIgnoringCase(word, is_abbreviation ? names[index].substr(0, word.size()) : names[index]))
      return static_cast<int>(index);
  }
  return -1;
}

class DatetimeParser {
 public:
  DatetimeParser(Oid type, std::string_view text, TypeContext& context)
      : type_(type), text_(text), rest_(text), context_(context) {}

  int64_t Parse() {
    if (text_.size() > kMaxInputBytes) FailSyntax();
    while (!rest_.empty()) {
      const char byte = rest_[0];
      if (IsDigit(byte)) {
        ParseNumericField();
      } else if (IsLetter(byte)) {
        ParseWord();
      } else if (EqualsIgnoringCase(TrimSpace(rest_), "-infinity")) {
        special_ = INT64_MIN;
        rest_ = {};
      } else if (byte == '+' || byte == '-') {
        ParseOffset();
      } else if (byte > ' ' || IsSpace(byte)) {
        rest_.remove_prefix(1);
      } else {
        FailSyntax();
      }
    }
    return IsTimeOnly() ? FinishTime() : FinishTimestamp();
  }

 private:
  struct Number {
    int64_t value;
    size_t digit_count;
  };

  [[noreturn]] void FailSyntax() const {
    const std::string name =
        type_ == oid::kTimestamp ? "timestamp" : (type_ == oid::kTime ? "time" : FormatTypeName(type_));
    ThrowError(sqlstate::kInvalidDatetimeFormat, "invalid input syntax for type {}: \"{}\"", name, text_);
  }
  [[noreturn]] void FailRange() const {
    ThrowError(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"", text_);
  }

  bool IsTimeOnly() const { return type_ == oid::kTime || type_ == oid::kTimetz; }
  bool IsDateComplete() const { return date_ || part_count_ + (month_name_ != 0) == 3; }
  char Peek(size_t offset = 0) const { return offset < rest_.size() ? rest_[offset] : '\0'; }

  bool Consume(char expected) {
    if (Peek() != expected) return false;
    rest_.remove_prefix(1);
    return true;
  }

  template <typename T>
  void SetOnce(std::optional<T>& field, std::type_identity_t<T> value) {
    if (field) FailSyntax();
    field = value;
  }

  Number ReadNumber() {
    Number number{0, 0};
    for (; IsDigit(Peek()); rest_.remove_prefix(1), ++number.digit_count) {
      if (number.value > INT64_MAX / 100) FailRange();
      number.value = number.value * 10 + (Peek() - '0');
    }
    if (number.digit_count == 0) FailSyntax();
    return number;
  }

  int64_t ReadFractionUs() {
    if (Peek() != '.') return 0;
    size_t size = 1;
    while (IsDigit(Peek(size))) ++size;
    double fraction = 0;
    std::from_chars(rest_.data(), rest_.data() + size, fraction);
    rest_.remove_prefix(size);
    return static_cast<int64_t>(std::rint(fraction * kUsPerSecond));
  }

  std::string_view ReadLetters() {
    const std::string_view word =
        rest_.substr(0, std::find_if_not(rest_.begin(), rest_.end(), IsLetter) - rest_.begin());
    rest_.remove_prefix(word.size());
    return word;
  }

  void SetTime(int64_t hour, int64_t minute, int64_t second, int64_t fraction_us) {
    if (hour > 24 || minute > 59 || second > 60) FailRange();
    SetOnce(time_us_, hour * kUsPerHour + minute * kUsPerMinute + second * kUsPerSecond + fraction_us);
    if (*time_us_ > kUsPerDay) FailRange();
  }

  void AddDatePart(Number number) {
    if (IsDateComplete()) FailSyntax();
    if (number.value > INT32_MAX) FailRange();
    parts_[part_count_++] = number;
  }

  void SetMonthName(int month_index) {
    if (month_index < 0 || month_name_ != 0 || IsDateComplete()) FailSyntax();
    month_name_ = month_index + 1;
  }

  // The rest of 1999-01-08, 1/8/1999, 08-Jan-1999 or 1999.008, after its first part.
  void ParseDelimitedDate() {
    while (!IsDateComplete() && (Peek() == '-' || Peek() == '/' || Peek() == '.') &&
           (IsDigit(Peek(1)) || IsLetter(Peek(1)))) {
      rest_.remove_prefix(1);
      has_date_delimiter_ = true;
      if (IsDigit(Peek())) {
        AddDatePart(ReadNumber());
      } else {
        SetMonthName(FindName(kMonthNames, ToLowerCase(ReadLetters())));
      }
    }
    if (part_count_ == 2 && month_name_ == 0 && parts_[0].digit_count > 2 && parts_[1].digit_count == 3) {
      if (parts_[1].value < 1 || parts_[1].value > 366) FailSyntax();
      SetOnce(date_, ConvertCivilToDate({parts_[0].value, 1, static_cast<int>(parts_[1].value)}));
      part_count_ = 0;
    }
  }

  void ParseNumericField() {
    const Number number = ReadNumber();
    if (Consume(':')) {
      const int64_t minute = ReadNumber().value;
      if (Peek() == '.') return SetTime(0, number.value, minute, ReadFractionUs());
      const int64_t second = Consume(':') ? ReadNumber().value : 0;
      return SetTime(number.value, minute, second, ReadFractionUs());
    }
    const bool is_compact_time = number.digit_count == 4 || number.digit_count == 6;
    if (is_compact_time &&
        (IsDateComplete() || (IsTimeOnly() && (number.digit_count == 6 || Peek() != '-')))) {
      const int64_t digits = number.digit_count == 4 ? number.value * 100 : number.value;
      return SetTime(digits / 10'000, digits / 100 % 100, digits % 100, ReadFractionUs());
    }
    if (number.digit_count >= 6 && part_count_ == 0 && month_name_ == 0 && Peek() != '-') {
      AddDatePart({number.value / 10'000, number.digit_count - 4});
      AddDatePart({number.value / 100 % 100, 2});
      AddDatePart({number.value % 100, 2});
      is_year_first_ = true;
      return;
    }
    AddDatePart(number);
    ParseDelimitedDate();
  }

  void ParseOffset() {
    const int sign = Peek() == '-' ? -1 : 1;
    rest_ = TrimSpace(rest_.substr(1));
    const Number number = ReadNumber();
    int64_t hours = number.value;
    int64_t minutes = 0;
    int64_t seconds = 0;
    if (Consume(':')) {
      minutes = ReadNumber().value;
      if (Consume(':')) seconds = ReadNumber().value;
    } else if (number.digit_count > 2) {
      hours = number.value / 100;
      minutes = number.value % 100;
    }
    if (hours > 15 || minutes > 59 || seconds > 59) {
      ThrowError(sqlstate::kInvalidTimeZoneDisplacementValue, "time zone displacement out of range: \"{}\"",
                 text_);
    }
    SetOnce(zone_,
            TimeZone::FromOffset(static_cast<int32_t>(sign * (hours * 3600 + minutes * 60 + seconds))));
  }

  void SetNow(std::optional<int> day_offset) {
    const int64_t now = context_.GetTransactionTimestamp();
    const int32_t offset_seconds = context_.GetTimeZone().GetOffsetSecondsAtUtc(now);
    const int64_t local = now + offset_seconds * kUsPerSecond;
    SetOnce(date_, DivideFloor(local, kUsPerDay) + day_offset.value_or(0));
    if (day_offset) return;
    SetOnce(time_us_, ModuloFloor(local, kUsPerDay));
    SetOnce(zone_, TimeZone::FromOffset(offset_seconds));
  }

  void ParseWord() {
    const std::string_view start = rest_;
    const std::string word = ToLowerCase(ReadLetters());
    if (word == "t" && IsDigit(Peek())) return;
    if (word == "j" && IsDigit(Peek())) return SetOnce(date_, ReadNumber().value - kEpochJulianDay);
    if (const int month_index = FindName(kMonthNames, word); month_index >= 0) {
      SetMonthName(month_index);
      return ParseDelimitedDate();
    }
    if (word == "am" || word == "pm") return SetOnce(is_afternoon_, word == "pm");
    if (word == "ad" || word == "bc") return SetOnce(is_before_christ_, word == "bc");
    if (word == "at" || word == "on" || FindName(kDayNames, word) >= 0) return;
    if (word == "infinity") return SetOnce(special_, INT64_MAX);
    if (word == "epoch") return SetOnce(special_, -kEpochUnixSeconds * kUsPerSecond);
    if (word == "now") return SetNow({});
    if (word == "today") return SetNow(0);
    if (word == "tomorrow") return SetNow(1);
    if (word == "yesterday") return SetNow(-1);
    if (word == "allballs") {
      SetOnce(zone_, TimeZone());
      return SetOnce(time_us_, 0);
    }
    const auto is_name_byte = [](char byte) {
      return IsLetter(byte) || IsDigit(byte) ||
             std::string_view("/_+-:").find(byte) != std::string_view::npos;
    };
    const std::string_view name =
        start.substr(0, std::find_if_not(start.begin(), start.end(), is_name_byte) - start.begin());
    rest_ = start.substr(name.size());
    std::optional<TimeZone> zone = TimeZone::FindAbbreviation(name);
    if (!zone) zone = TimeZone::Find(name);
    if (!zone && name.find('/') == std::string_view::npos) FailSyntax();
    if (!zone)
      ThrowError(sqlstate::kInvalidParameterValue, "time zone \"{}\" not recognized", ToLowerCase(name));
    SetOnce(zone_, *zone);
  }

  // Without delimiters, PostgreSQL reports a field that is out of range before one that is missing.
  [[noreturn]] void FailIncompleteDate() const {
    if (has_date_delimiter_) FailSyntax();
    bool has_month = month_name_ != 0;
    for (const Number& part : std::span(parts_, part_count_)) {
      const int64_t maximum = part.digit_count > 2 ? INT32_MAX : (std::exchange(has_month, true) ? 31 : 12);
      if (part.value < 1 || part.value > maximum) FailRange();
    }
    FailSyntax();
  }

  int64_t FinishDate() const {
    if (!IsDateComplete()) FailIncompleteDate();
    if (date_ && (part_count_ != 0 || month_name_ != 0)) FailSyntax();
    if (date_) return *date_;
    const bool is_year_first = is_year_first_ || parts_[0].digit_count > 2;
    Number year = parts_[is_year_first ? 0 : part_count_ - 1];
    const Number* others = is_year_first ? parts_ + 1 : parts_;
    const int64_t month = month_name_ != 0 ? month_name_ : others[0].value;
    const int64_t day = others[month_name_ != 0 ? 0 : 1].value;
    if (is_before_christ_.value_or(false)) {
      if (year.value == 0) FailRange();
      year.value = 1 - year.value;
    } else if (year.digit_count <= 2) {
      year.value += year.value < 70 ? 2000 : 1900;
    } else if (year.value == 0) {
      FailRange();
    }
    if (month < 1 || month > 12 || day < 1 || day > GetDaysInMonth(year.value, static_cast<int>(month)))
      FailRange();
    return ConvertCivilToDate({year.value, static_cast<int>(month), static_cast<int>(day)});
  }

  int64_t GetTimeOfDay() const {
    const int64_t time_us = time_us_.value_or(0);
    if (!is_afternoon_) return time_us;
    if (time_us >= 13 * kUsPerHour) FailRange();
    return time_us % (12 * kUsPerHour) + (*is_afternoon_ ? 12 * kUsPerHour : 0);
  }

  int64_t FinishTime() const {
    if (!time_us_ || special_) FailSyntax();
    const bool has_date = date_ || part_count_ > 0 || month_name_ != 0;
    if (!has_date && zone_ && zone_->NeedsDate() && !context_.AcceptsEarlierSpellings()) FailSyntax();
    const int64_t date = has_date ? FinishDate() : DivideFloor(context_.GetTransactionTimestamp(), kUsPerDay);
    const int64_t time_us = GetTimeOfDay();
    if (type_ == oid::kTime) return time_us;
    const TimeZone zone = zone_ ? *zone_ : context_.GetTimeZone();
    return PackTimetz({time_us, CheckTimetzOffset(zone.GetOffsetSecondsAtLocal(
                                    CheckTimestamp(Int128{date} * kUsPerDay + time_us)))});
  }

  int64_t FinishTimestamp() const {
    if (special_) {
      if (date_ || part_count_ > 0 || month_name_ != 0) FailSyntax();
      return type_ == oid::kDate ? ConvertTimestampToDate(*special_) : *special_;
    }
    const int64_t date = FinishDate();
    const int64_t time_us = GetTimeOfDay();
    if (type_ == oid::kDate) return CheckDate(date);
    const int64_t local = CheckTimestamp(Int128{date} * kUsPerDay + time_us);
    return type_ == oid::kTimestamp ? local
                                    : ConvertLocalToUtc(local, zone_ ? *zone_ : context_.GetTimeZone());
  }

  const Oid type_;
  const std::string_view text_;
  std::string_view rest_;
  TypeContext& context_;

  // The numbers of the date in input order. Their meaning depends on their lengths and on a month name.
  Number parts_[3] = {};
  int part_count_ = 0;
  int month_name_ = 0;  // 1 to 12, or 0.
  bool has_date_delimiter_ = false;
  bool is_year_first_ = false;
  std::optional<int64_t> date_;  // From a word, a Julian day or a day of the year.
  std::optional<int64_t> time_us_;
  std::optional<int64_t> special_;  // A timestamp.
  std::optional<TimeZone> zone_;
  std::optional<bool> is_afternoon_;
  std::optional<bool> is_before_christ_;
};

}  // namespace

int64_t ParseDatetime(Oid type, std::string_view text, TypeContext& context) {
  return DatetimeParser(type, text, context).Parse();
}

}  // namespace tusker::sql
