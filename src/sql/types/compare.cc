#include "sql/types/compare.h"

#include <cmath>
#include <string>

#include "sql/types/character_locale.h"
#include "sql/types/datetime.h"
#include "sql/types/key.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

std::string EncodeKey(Representation representation, Value value) {
  std::string key;
  AppendKey(representation, value, {}, key);
  return key;
}

}  // namespace

int CompareNonIntegerValues(Representation representation, Value left, Value right) {
  switch (representation) {
    case Representation::kFloat: {
      const double first = left.GetFloat();
      const double second = right.GetFloat();
      if (std::isnan(first) || std::isnan(second)) return std::isnan(first) - std::isnan(second);
      return (first > second) - (first < second);
    }
    case Representation::kNumeric:
      return CompareNumerics(left, right);
    case Representation::kText:
    case Representation::kBytes:
      return left.GetBytes().compare(right.GetBytes());
    case Representation::kPaddedText:
      return GetComparedBpchar(left.GetBytes()).compare(GetComparedBpchar(right.GetBytes()));
    case Representation::kCaseInsensitiveText: {
      std::string_view first = left.GetBytes();
      std::string_view second = right.GetBytes();
      while (!first.empty() && !second.empty()) {
        const int difference = static_cast<int>(ConsumeLowerCodePoint(first) - ConsumeLowerCodePoint(second));
        if (difference != 0) return difference;
      }
      return first.compare(second);
    }
    case Representation::kInterval: {
      const Int128 difference = GetIntervalSpanUs(GetInterval(left)) - GetIntervalSpanUs(GetInterval(right));
      return (difference > 0) - (difference < 0);
    }
    default:
      return EncodeKey(representation, left).compare(EncodeKey(representation, right));
  }
}

bool AreValuesIdentical(Oid type, Value left, Value right) {
  if (left.IsNull() || right.IsNull()) return left.IsNull() == right.IsNull();
  if (left.GetScale() != right.GetScale() || left.GetExternalSize() != right.GetExternalSize()) return false;
  const Representation representation = GetRepresentation(type);
  const bool is_inline = representation == Representation::kInteger ||
                         representation == Representation::kFloat ||
                         (representation == Representation::kNumeric && left.GetExternalSize() == 0);
  return is_inline ? left.GetInteger() == right.GetInteger() : left.GetBytes() == right.GetBytes();
}

uint64_t HashNonIntegerValue(Representation representation, Value value) {
  switch (representation) {
    case Representation::kText:
    case Representation::kBytes:
      return HashBytes(value.GetBytes());
    case Representation::kPaddedText:
      return HashBytes(GetComparedBpchar(value.GetBytes()));
    default:
      return HashBytes(EncodeKey(representation, value));
  }
}

}  // namespace tusker::sql
