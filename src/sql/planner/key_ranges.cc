#include "sql/planner/key_ranges.h"

#include <algorithm>

#include "sql/table/key_codec.h"
#include "sql/types/array.h"
#include "sql/types/tid.h"

namespace tusker::sql {
namespace {

using Match = KeyCondition::Match;

// No stored key is this long, so cutting a longer bound here keeps its order among the stored keys.
constexpr size_t kMaxBoundBytes = 2 * kMaxKeyBytes + 16;
// A skip costs one more seek and widens the read set, so a few combinations are simply all tried.
constexpr double kMaxDenseRangesPerValue = 4;

// The text with which every match of a LIKE pattern starts.
std::string GetPatternPrefix(std::string_view pattern) {
  std::string prefix;
  for (size_t index = 0; index < pattern.size() && pattern[index] != '%' && pattern[index] != '_'; ++index) {
    if (pattern[index] == '\\' && ++index == pattern.size()) break;
    prefix += pattern[index];
  }
  return prefix;
}

// Turns `key` into the smallest key above all that start with it, or into the empty key if there is none.
void IncrementPrefix(std::string& key) {
  while (!key.empty() && key.back() == '\xff') key.pop_back();
  if (!key.empty()) key.back() = static_cast<char>(static_cast<uint8_t>(key.back()) + 1);
}

}  // namespace

void KeyRanges::Open() {
  arena_.Reset();
  has_next_ = EvaluateConditions() && (access_.bounds.empty() || EvaluateBounds());
}

// Returns false if no entry can have `value`.
bool KeyRanges::AppendConditionKey(size_t part_index, Value value, std::string& key) const {
  if (!access_.is_by_ctid) {
    AppendKey(access_.key_parts[part_index].representation, value, access_.key_parts[part_index].order, key);
    return true;
  }
  const std::optional<std::string_view> table_key = FindTidKey(value);
  key += table_key.value_or("");
  return table_key.has_value();
}

bool KeyRanges::EvaluateConditions() {
  lower_.clear();
  size_t index = 0;
  for (; index < access_.conditions.size(); ++index) {
    const KeyCondition& condition = access_.conditions[index];
    if (condition.match == Match::kInList || condition.match == Match::kInArray) break;
    const Value value = condition.match == Match::kEqual ? Evaluate(condition.values[0]) : Value();
    if (condition.match == Match::kEqual && value.IsNull()) return false;
    if (!AppendConditionKey(index, value, lower_)) return false;
  }
  prefix_bytes_ = lower_.size();
  if (index == access_.conditions.size()) return prefix_bytes_ <= kMaxBoundBytes;
  alternatives_ = arena_.NewArray<Alternatives>(access_.conditions.size() - index);
  size_t value_count = 0;
  for (Alternatives& alternatives : alternatives_) {
    if (!EvaluateAlternatives(index, alternatives)) return false;
    value_count += alternatives.keys.size();
    ++index;
  }
  is_sparse_ = GetRangeCount() > kMaxDenseRangesPerValue * static_cast<double>(value_count);
  return prefix_bytes_ <= kMaxBoundBytes;
}

bool KeyRanges::EvaluateAlternatives(size_t part_index, Alternatives& alternatives) {
  const KeyCondition& condition = access_.conditions[part_index];
  std::span<Value> values = arena_.NewArray<Value>(std::max<size_t>(condition.values.size(), 1));
  for (size_t index = 0; index < condition.values.size(); ++index) {
    values[index] = Evaluate(condition.values[index]);
  }
  if (condition.match == Match::kInArray) {
    if (values[0].IsNull()) return false;
    values = ArrayView(values[0]).GetElements(arena_);
  }
  const std::span<std::string_view> keys = arena_.NewArray<std::string_view>(values.size());
  auto end = keys.begin();
  for (const Value value : values) {
    if (value.IsNull() && condition.match != Match::kIsNull) continue;
    upper_.clear();
    if (AppendConditionKey(part_index, value, upper_) && upper_.size() <= kMaxBoundBytes)
      *end++ = arena_.Copy(upper_);
  }
  std::sort(keys.begin(), end);
  end = std::unique(keys.begin(), end);
  if (access_.is_backward) std::reverse(keys.begin(), end);
  alternatives = {{keys.begin(), end}, 0};
  return !alternatives.keys.empty();
}

bool KeyRanges::EvaluateBounds() {
  suffix_.lower.assign(1, kNullFirstByte + 1);
  suffix_.upper.assign(1, kNullLastByte);
  return std::all_of(access_.bounds.begin(), access_.bounds.end(), [&](const KeyBound& bound) {
    return ApplyBound(bound, access_.conditions.size(), suffix_);
  });
}

// Narrows `range`.
bool KeyRanges::ApplyBound(const KeyBound& bound, size_t part_index, SuffixRange& range) {
  using Kind = KeyBound::Kind;
  const auto narrow = [&](bool is_lower, const std::string& key) {
    if (is_lower && key > range.lower) range.lower = key;
    if (!is_lower && key < range.upper) range.upper = key;
    return range.lower < range.upper;
  };
  if (bound.kind == Kind::kNotNull) return true;
  if (bound.kind == Kind::kEnclosing) {
    const SuffixRange enclosing = EncloseArms(bound.arms);
    return narrow(true, enclosing.lower) && narrow(false, enclosing.upper);
  }
  const Value value = Evaluate(bound.value);
  if (value.IsNull()) return false;
  const KeyColumn& part = access_.key_parts[part_index];
  std::string& key = upper_;
  key.clear();
  if (bound.kind == Kind::kLikePattern) {
    const std::string prefix = GetPatternPrefix(value.GetBytes());
    if (prefix.empty()) return true;
    AppendTextPrefixKey(prefix, part.order, key);
  } else {
    AppendKey(part.representation, value, part.order, key);
  }
  if (bound.kind == Kind::kLikePattern || bound.kind == Kind::kEqual) {
    narrow(true, key);
    IncrementPrefix(key);
    return narrow(false, key);
  }
  const bool is_greater = bound.kind == Kind::kGreater || bound.kind == Kind::kGreaterOrEqual;
  const bool is_lower = is_greater != part.order.is_descending;
  const bool is_inclusive = bound.kind == Kind::kGreaterOrEqual || bound.kind == Kind::kLessOrEqual;
  if (is_lower != is_inclusive) IncrementPrefix(key);
  return narrow(is_lower, key);
}

// Both bounds are empty if no arm can match.
KeyRanges::SuffixRange KeyRanges::EncloseArms(std::span<const KeyBoundArm> arms) {
  SuffixRange enclosing;
  for (const KeyBoundArm& arm : arms) {
    std::string prefix;
    size_t part_index = access_.conditions.size();
    bool has_null = false;
    for (const PlanExpression& expression : arm.prefix) {
      const Value value = Evaluate(expression);
      has_null |= value.IsNull();
      const KeyColumn& part = access_.key_parts[part_index++];
      AppendKey(part.representation, value, part.order, prefix);
    }
    SuffixRange range{std::string(1, kNullFirstByte + 1), std::string(1, kNullLastByte)};
    if (has_null || !ApplyBound(arm.bound, part_index, range)) continue;
    enclosing.lower =
        enclosing.upper.empty() ? prefix + range.lower : std::min(enclosing.lower, prefix + range.lower);
    enclosing.upper = std::max(enclosing.upper, prefix + range.upper);
  }
  return enclosing;
}

bool KeyRanges::Next() {
  if (!std::exchange(has_next_, false)) return false;
  if (!alternatives_.empty()) {
    lower_.resize(prefix_bytes_);
    for (const Alternatives& alternatives : alternatives_) lower_ += alternatives.keys[alternatives.position];
    AdvanceAlternatives(alternatives_.size());
  }
  if (!access_.is_point) {
    upper_ = lower_;
    if (access_.bounds.empty()) {
      IncrementPrefix(upper_);
    } else {
      lower_ += suffix_.lower;
      upper_ += suffix_.upper;
    }
    if (upper_.size() > kMaxBoundBytes) upper_.resize(kMaxBoundBytes);
  }
  if (lower_.size() > kMaxBoundBytes) lower_.resize(kMaxBoundBytes);
  return true;
}

bool KeyRanges::PeekLower(size_t skipped_count, std::string& key) const {
  if (!has_next_ || alternatives_.empty()) return false;
  key.assign(lower_, 0, prefix_bytes_);
  for (const Alternatives& alternatives : alternatives_) {
    const size_t position =
        alternatives.position + (&alternatives == &alternatives_.back() ? skipped_count : 0);
    if (position >= alternatives.keys.size()) return false;
    key += alternatives.keys[position];
  }
  if (!access_.is_point && !access_.bounds.empty()) key += suffix_.lower;
  return true;
}

double KeyRanges::GetRangeCount() const {
  double range_count = 1;
  for (const Alternatives& alternatives : alternatives_)
    range_count *= static_cast<double>(alternatives.keys.size());
  return range_count;
}

transaction::KeyRange KeyRanges::GetRemainingKeys() {
  if (!access_.is_point && !access_.bounds.empty()) lower_.resize(lower_.size() - suffix_.lower.size());
  const std::string_view prefix = std::string_view(lower_).substr(0, prefix_bytes_);
  if (access_.is_backward) return {prefix, lower_};
  upper_ = prefix;
  IncrementPrefix(upper_);
  // An encoded value that is not NULL starts below 0xff, so this leaves the prefix in place.
  IncrementPrefix(lower_);
  return {lower_, upper_};
}

// Moves to the first combination that is not before `key`.
void KeyRanges::SkipTo(std::optional<std::string_view> key) {
  has_next_ = key.has_value();
  if (!key) return;
  key->remove_prefix(prefix_bytes_);
  for (Alternatives& alternatives : alternatives_) alternatives.position = 0;
  for (size_t index = 0; index < alternatives_.size(); ++index) {
    const std::span<std::string_view> keys = alternatives_[index].keys;
    const auto next = std::partition_point(keys.begin(), keys.end(), [&](std::string_view value) {
      const int order = value.compare(key->substr(0, value.size()));
      return access_.is_backward ? order > 0 : order < 0;
    });
    if (next == keys.end()) {
      has_next_ = false;
      return AdvanceAlternatives(index);
    }
    alternatives_[index].position = next - keys.begin();
    if (!key->starts_with(*next)) return;
    key->remove_prefix(next->size());
  }
}

void KeyRanges::AdvanceAlternatives(size_t list_count) {
  for (size_t index = list_count; index-- > 0 && !has_next_;) {
    Alternatives& alternatives = alternatives_[index];
    has_next_ = ++alternatives.position < alternatives.keys.size();
    if (!has_next_) alternatives.position = 0;
  }
}

}  // namespace tusker::sql
