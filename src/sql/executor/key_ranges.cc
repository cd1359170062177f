#include "sql/executor/key_ranges.h"

#include <algorithm>

#include "sql/table/key_codec.h"
#include "sql/types/array.h"

namespace tusker::sql {
namespace {

using Match = KeyCondition::Match;

// No stored key is this long, so cutting a longer bound here keeps its order among the stored keys.
constexpr size_t kMaxBoundBytes = 2 * kMaxKeyBytes + 16;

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
  has_next_ = EvaluateConditions() && (node_.bounds.empty() || EvaluateBounds());
}

bool KeyRanges::EvaluateConditions() {
  lower_.clear();
  size_t index = 0;
  for (; index < node_.conditions.size(); ++index) {
    const KeyCondition& condition = node_.conditions[index];
    if (condition.match == Match::kInList || condition.match == Match::kInArray) break;
    const Value value =
        condition.match == Match::kEqual ? state_.Evaluate(condition.values[0], arena_) : Value();
    if (condition.match == Match::kEqual && value.IsNull()) return false;
    AppendKey(node_.key_parts[index].representation, value, node_.key_parts[index].order, lower_);
  }
  prefix_bytes_ = lower_.size();
  if (index == node_.conditions.size()) return prefix_bytes_ <= kMaxBoundBytes;
  alternatives_ = arena_.NewArray<Alternatives>(node_.conditions.size() - index);
  for (Alternatives& alternatives : alternatives_) {
    if (!EvaluateAlternatives(node_.conditions[index], node_.key_parts[index], alternatives)) return false;
    ++index;
  }
  return prefix_bytes_ <= kMaxBoundBytes;
}

bool KeyRanges::EvaluateAlternatives(const KeyCondition& condition, const KeyColumn& part,
                                     Alternatives& alternatives) {
  std::span<Value> values = arena_.NewArray<Value>(std::max<size_t>(condition.values.size(), 1));
  for (size_t index = 0; index < condition.values.size(); ++index) {
    values[index] = state_.Evaluate(condition.values[index], arena_);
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
    AppendKey(part.representation, value, part.order, upper_);
    if (upper_.size() <= kMaxBoundBytes) *end++ = arena_.Copy(upper_);
  }
  std::sort(keys.begin(), end);
  end = std::unique(keys.begin(), end);
  if (node_.is_backward) std::reverse(keys.begin(), end);
  alternatives = {{keys.begin(), end}, 0};
  return !alternatives.keys.empty();
}

bool KeyRanges::EvaluateBounds() {
  lower_suffix_.assign(1, kNullFirstByte + 1);
  upper_suffix_.assign(1, kNullLastByte);
  for (const KeyBound& bound : node_.bounds) {
    if (bound.kind == KeyBound::Kind::kNotNull) continue;
    const Value value = state_.Evaluate(bound.value, arena_);
    if (value.IsNull()) return false;
    ApplyBound(bound.kind, node_.key_parts[node_.conditions.size()], value);
  }
  return lower_suffix_ < upper_suffix_;
}

void KeyRanges::ApplyBound(KeyBound::Kind kind, const KeyColumn& part, Value value) {
  std::string& key = upper_;
  key.clear();
  if (kind == KeyBound::Kind::kLikePattern) {
    const std::string prefix = GetPatternPrefix(value.GetBytes());
    if (prefix.empty()) return;
    AppendTextPrefixKey(prefix, part.order, key);
    if (key > lower_suffix_) lower_suffix_ = key;
    IncrementPrefix(key);
    if (key < upper_suffix_) upper_suffix_ = key;
    return;
  }
  AppendKey(part.representation, value, part.order, key);
  const bool is_greater = kind == KeyBound::Kind::kGreater || kind == KeyBound::Kind::kGreaterOrEqual;
  const bool is_lower = is_greater != part.order.is_descending;
  const bool is_inclusive = kind == KeyBound::Kind::kGreaterOrEqual || kind == KeyBound::Kind::kLessOrEqual;
  if (is_lower != is_inclusive) IncrementPrefix(key);
  if (is_lower && key > lower_suffix_) lower_suffix_ = key;
  if (!is_lower && key < upper_suffix_) upper_suffix_ = key;
}

bool KeyRanges::Next() {
  if (!std::exchange(has_next_, false)) return false;
  if (!alternatives_.empty()) {
    lower_.resize(prefix_bytes_);
    for (const Alternatives& alternatives : alternatives_) lower_ += alternatives.keys[alternatives.position];
    AdvanceAlternatives();
  }
  if (!node_.is_point) {
    upper_ = lower_;
    if (node_.bounds.empty()) {
      IncrementPrefix(upper_);
    } else {
      lower_ += lower_suffix_;
      upper_ += upper_suffix_;
    }
    if (upper_.size() > kMaxBoundBytes) upper_.resize(kMaxBoundBytes);
  }
  if (lower_.size() > kMaxBoundBytes) lower_.resize(kMaxBoundBytes);
  return true;
}

void KeyRanges::AdvanceAlternatives() {
  for (size_t index = alternatives_.size(); index-- > 0 && !has_next_;) {
    Alternatives& alternatives = alternatives_[index];
    has_next_ = ++alternatives.position < alternatives.keys.size();
    if (!has_next_) alternatives.position = 0;
  }
}

}  // namespace tusker::sql
