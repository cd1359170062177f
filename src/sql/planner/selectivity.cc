#include "sql/planner/selectivity.h"

#include <cmath>

#include "io/fiber.h"
#include "sql/expression/expression_compiler.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/expression_analysis.h"
#include "sql/table/key_codec.h"
#include "sql/types/array.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

constexpr double kDefaultDistinctCount = 200;
constexpr double kDefaultRowsPerIndexedValue = 20;
constexpr double kDefaultSelectivity = 0.25;
constexpr double kDefaultNullFraction = 0.02;
constexpr double kPatternSelectivity = 0.02;
constexpr double kOpenRangeSelectivity = 1.0 / 3;
// Low enough for the index to win: a needless index scan is several times slower than a table scan, but a
// needless table scan is slower without bound.
constexpr double kIndexedOpenRangeSelectivity = 0.05;
constexpr double kClosedRangeSelectivity = 0.005;
// A literal is pinned if its column has at most this many values, so the number of plans stays small.
constexpr double kMaxPinnedDistinctCount = 16;
constexpr double kMinPinnedTableRowCount = 10'000;
constexpr size_t kIndexSampleCount = 6;

// What is known about one expression.
struct Distribution {
  const TableSource* table = nullptr;
  size_t column_index = 0;
  const ColumnStatistics* statistics = nullptr;
  double distinct_count = 0;  // 0: unknown.
  double null_fraction = kDefaultNullFraction;
  bool is_indexed = false;
  const IndexSource* sampled_index = nullptr;  // If not null, it stands in for `statistics`.
};

// An index of all rows that starts with the column, in a table that is large enough to measure. Or null.
const IndexSource* FindMeasurableIndex(const TableSource& table, size_t column_index) {
  const auto source =
      std::find_if(table.indexes.begin(), table.indexes.end(), [&](const IndexSource& candidate) {
        return candidate.index != nullptr && candidate.predicate.empty() &&
               candidate.index->keys[0].column_index == static_cast<int>(column_index);
      });
  return source == table.indexes.end() || table.row_count < cost::kMinMeasuredRowCount ? nullptr : &*source;
}

// The fraction of the entries of `index` that start with `prefix`.
double MeasurePrefix(const PlanningContext& context, const TableSource& table, const Index& index,
                     std::string_view prefix) {
  const double fraction = context.catalog.GetEngine().EstimateFraction(
      index.tree_id, {prefix, transaction::GetPrefixUpperBound(prefix)});
  return std::max(fraction, 1 / table.row_count);
}

// A value is drawn in proportion to its frequency, so the mean of the inverse frequencies is the number of
// values.
IndexSample SampleIndex(const PlanningContext& context, const TableSource& table, const IndexSource& source) {
  const Index& index = *source.index;
  const std::vector<std::string> keys =
      context.catalog.GetEngine().SampleKeys(index.tree_id, kIndexSampleCount, index.tree_id);
  IndexSample sample;
  for (const std::string_view key : keys) {
    if (key.empty()) continue;
    std::string_view rest = key;
    SkipKey(GetRepresentation(index.keys[0].type_oid), source.parts[0].order, rest);
    const double fraction = MeasurePrefix(context, table, index, key.substr(0, key.size() - rest.size()));
    if (key[0] == kNullFirstByte || key[0] == kNullLastByte) {
      sample.null_fraction = fraction;
    } else {
      sample.distinct_count += 1 / fraction / static_cast<double>(keys.size());
    }
  }
  return sample;
}

// Does nothing unless the column has a measurable index.
void ReadIndexSample(const PlanningContext& context, Distribution& distribution) {
  const TableSource& table = *distribution.table;
  distribution.sampled_index = FindMeasurableIndex(table, distribution.column_index);
  if (distribution.sampled_index == nullptr) return;
  const auto [position, is_new] = table.samples.try_emplace(distribution.column_index);
  if (is_new) position->second = SampleIndex(context, table, *distribution.sampled_index);
  distribution.distinct_count = position->second.distinct_count;
  distribution.null_fraction = std::max(distribution.null_fraction, position->second.null_fraction);
}

Distribution GetDistribution(const PlanningContext& context, BoundExpression* expression) {
  Distribution result;
  expression = StripCasts(expression);
  if (expression->type.oid == oid::kBool) result.distinct_count = 2;
  size_t& column_index = result.column_index;
  if (expression->kind == ExpressionKind::kColumn)
    result.table = context.FindOrigin(expression->index, column_index);
  if (result.table == nullptr) return result;
  const Table& table = *result.table->from->table;
  const double row_count = result.table->row_count;
  if (table.columns[column_index].is_not_null) result.null_fraction = 0;

  const TableStatistics* statistics = result.table->statistics;
  // Statistics of a table that was still nearly empty say little about it.
  if (statistics != nullptr && column_index < statistics->columns.size() &&
      (statistics->row_count >= 1000 || statistics->row_count * 10 >= row_count)) {
    result.statistics = &statistics->columns[column_index];
    result.null_fraction = result.statistics->null_fraction;
    const double distinct_count = result.statistics->distinct_count;
    result.distinct_count = distinct_count < 0 ? std::max(1.0, -distinct_count * row_count) : distinct_count;
  }
  bool is_unique = false;
  for (const Index& index : table.indexes) {
    for (const IndexKey& key : index.keys)
      result.is_indexed |= key.column_index == static_cast<int>(column_index);
    if (index.is_unique && index.keys.size() == 1 && index.predicate.empty() &&
        index.keys[0].column_index == static_cast<int>(column_index)) {
      result.distinct_count = row_count;
      is_unique = true;
    }
  }
  if (!is_unique && (result.statistics == nullptr || result.table->has_automatic_statistics))
    ReadIndexSample(context, result);
  if (result.distinct_count == 0 && IsEnumType(expression->type.oid)) result.distinct_count = 4;
  if (result.distinct_count == 0) {
    result.distinct_count = std::min(kDefaultDistinctCount, row_count / 2);
    if (result.is_indexed)
      result.distinct_count = std::max(result.distinct_count, row_count / kDefaultRowsPerIndexedValue);
  }
  return result;
}

std::string EncodeBound(const BoundExpression& subject, Value value, KeyOrder order) {
  std::string key;
  AppendKey(GetRepresentation(subject.type.oid), value, order, key);
  key.resize(std::min(key.size(), kMaxKeyBytes));
  return key;
}

std::string EncodeStatistic(const BoundExpression& subject, Value value) {
  return EncodeBound(subject, value, {}).substr(0, ColumnStatistics::kMaxStatisticBytes);
}

// The position of `key` between two bounds, from 0 to 1.
double Interpolate(std::string_view lower, std::string_view key, std::string_view upper) {
  const size_t common_bytes =
      std::mismatch(lower.begin(), lower.end(), upper.begin(), upper.end()).first - lower.begin();
  const auto to_number = [&](std::string_view bytes) {
    double number = 0;
    for (size_t index = common_bytes; index < common_bytes + 6; ++index) {
      number = number * 256 + (index < bytes.size() ? static_cast<uint8_t>(bytes[index]) : 0);
    }
    return number;
  };
  const double width = to_number(upper) - to_number(lower);
  return width > 0 ? std::clamp((to_number(key) - to_number(lower)) / width, 0.0, 1.0) : 0.5;
}

double GetFractionBelow(const ColumnStatistics& statistics, const std::string& key, bool includes_key) {
  double fraction = 0;
  double histogram_fraction = 1 - statistics.null_fraction;
  for (const auto& [value, frequency] : statistics.common_values) {
    histogram_fraction -= frequency;
    if (value < key || (includes_key && value == key)) fraction += frequency;
  }
  const std::vector<std::string>& bounds = statistics.histogram_bounds;
  if (bounds.size() < 2) return fraction + histogram_fraction / 2;
  const size_t position = std::upper_bound(bounds.begin(), bounds.end(), key) - bounds.begin();
  if (position == 0) return fraction;
  if (position == bounds.size()) return fraction + histogram_fraction;
  const double buckets =
      static_cast<double>(position - 1) + Interpolate(bounds[position - 1], key, bounds[position]);
  return fraction + histogram_fraction * buckets / static_cast<double>(bounds.size() - 1);
}

class Estimator {
 public:
  Estimator(PlanningContext& context, const ColumnSet& columns) : context_(context), columns_(columns) {}

  double EstimateConjunction(std::span<BoundExpression* const> conjuncts) {
    io::CheckStackDepth();
    std::vector<ColumnComparison> equalities;
    std::vector<Range> ranges;
    double selectivity = 1;
    for (BoundExpression* conjunct : conjuncts) {
      const std::optional<ColumnComparison> comparison = MatchComparison(conjunct, columns_);
      if (!comparison) {
        selectivity *= EstimateOther(conjunct);
      } else if (comparison->comparison == Comparison::kEqual) {
        equalities.push_back(*comparison);
      } else if (comparison->comparison == Comparison::kNotEqual) {
        selectivity *= std::max(0.01, 1 - EstimateEquality(comparison->subject, comparison->operand));
      } else {
        AddBound(*comparison, ranges);
      }
    }
    for (const Range& range : ranges) selectivity *= EstimateRange(range);
    return selectivity * EstimateEqualities(equalities);
  }

 private:
  struct Range {
    BoundExpression* subject;
    std::optional<ColumnComparison> lower;
    std::optional<ColumnComparison> upper;
  };

  static void AddBound(const ColumnComparison& bound, std::vector<Range>& ranges) {
    auto range = std::find_if(ranges.begin(), ranges.end(), [&](const Range& known) {
      return IsSameExpression(*known.subject, *bound.subject);
    });
    if (range == ranges.end()) range = ranges.insert(range, {bound.subject});
    (IsUpperBound(bound.comparison) ? range->upper : range->lower) = bound;
  }

  // Descends an index that starts with the column. Unlike statistics, it knows the newest rows.
  std::optional<double> MeasureIndexRange(const Range& range, const Distribution& distribution) const {
    const IndexSource* source = FindMeasurableIndex(*distribution.table, distribution.column_index);
    if (source == nullptr) return std::nullopt;
    const KeyOrder order = source->parts[0].order;
    std::string lower(1, kNullFirstByte + 1);
    std::string upper(1, kNullLastByte);
    for (const std::optional<ColumnComparison>& bound : {range.lower, range.upper}) {
      if (!bound) continue;
      const bool is_lower = IsUpperBound(bound->comparison) == order.is_descending;
      const std::string key = EncodeBound(*range.subject, *FindKnownValue(bound->operand), order);
      const bool is_inclusive =
          bound->comparison == Comparison::kLessOrEqual || bound->comparison == Comparison::kGreaterOrEqual;
      (is_lower ? lower : upper) = is_lower == is_inclusive ? key : transaction::GetPrefixUpperBound(key);
    }
    return lower < upper
               ? context_.catalog.GetEngine().EstimateFraction(source->index->tree_id, {lower, upper})
               : 0;
  }

  static double ReadHistogram(const Range& range, const Distribution& distribution) {
    const auto get_fraction = [&](const ColumnComparison& bound) {
      return GetFractionBelow(
          *distribution.statistics, EncodeStatistic(*range.subject, *FindKnownValue(bound.operand)),
          bound.comparison == Comparison::kLessOrEqual || bound.comparison == Comparison::kGreater);
    };
    const double fraction = (range.upper ? get_fraction(*range.upper) : 1 - distribution.null_fraction) -
                            (range.lower ? get_fraction(*range.lower) : 0);
    // The rows that were added since ANALYZE may all lie past the histogram, as new ids and times do.
    const double new_fraction = 1 - distribution.table->statistics->row_count / distribution.table->row_count;
    return std::max(fraction, new_fraction * (range.upper ? kClosedRangeSelectivity : kOpenRangeSelectivity));
  }

  double EstimateRange(const Range& range) {
    const Distribution distribution = GetDistribution(context_, range.subject);
    const auto is_known = [](const std::optional<ColumnComparison>& bound) {
      return !bound || !FindKnownValue(bound->operand).value_or(Value()).IsNull();
    };
    std::optional<double> known_fraction;
    if (distribution.table != nullptr && is_known(range.lower) && is_known(range.upper)) {
      known_fraction = MeasureIndexRange(range, distribution);
      if (!known_fraction && distribution.statistics != nullptr)
        known_fraction = ReadHistogram(range, distribution);
    }
    if (!known_fraction) {
      if (range.lower && range.upper) return kClosedRangeSelectivity;
      return distribution.is_indexed ? kIndexedOpenRangeSelectivity : kOpenRangeSelectivity;
    }
    return std::max(*known_fraction, 1 / distribution.table->row_count);
  }

  double EstimateEquality(BoundExpression* subject, BoundExpression* operand) {
    const Distribution distribution = GetDistribution(context_, subject);
    const std::optional<Value> value = FindKnownValue(operand);
    if (value && (distribution.statistics != nullptr || distribution.sampled_index != nullptr) &&
        (operand->kind == ExpressionKind::kConstant ||
         (distribution.is_indexed && distribution.distinct_count <= kMaxPinnedDistinctCount &&
          distribution.table->row_count >= kMinPinnedTableRowCount))) {
      PinLiterals(context_, *operand);
      if (const IndexSource* source = distribution.sampled_index) {
        return MeasurePrefix(context_, *distribution.table, *source->index,
                             EncodeBound(*subject, *value, source->parts[0].order));
      }
      const std::string key = EncodeStatistic(*subject, *value);
      double remaining_fraction = 1 - distribution.null_fraction;
      for (const auto& [common_value, frequency] : distribution.statistics->common_values) {
        if (common_value == key) return frequency;
        remaining_fraction -= frequency;
      }
      const double remaining_count =
          distribution.distinct_count - static_cast<double>(distribution.statistics->common_values.size());
      return std::max(remaining_fraction / std::max(remaining_count, 1.0), 1 / distribution.table->row_count);
    }
    const double operand_count = value ? 0 : GetDistribution(context_, operand).distinct_count;
    const double distinct_count = std::max(distribution.distinct_count, operand_count);
    const double selectivity =
        (1 - distribution.null_fraction) / (distinct_count > 0 ? distinct_count : kDefaultDistinctCount);
    // A few samples miss the rare values, which are the likely reason for the index.
    return distribution.sampled_index != nullptr && operand_count == 0
               ? std::min(selectivity, kIndexedOpenRangeSelectivity)
               : selectivity;
  }

  // The table of which `sides` cover a unique key of several columns. Such columns are not independent.
  const TableSource* FindCoveredTable(const ExpressionList& sides, std::vector<bool>& is_covering) const {
    std::vector<std::pair<const TableSource*, size_t>> origins(sides.size());
    for (size_t index = 0; index < sides.size(); ++index) {
      if (sides[index]->kind != ExpressionKind::kColumn) continue;
      origins[index].first = context_.FindOrigin(sides[index]->index, origins[index].second);
    }
    for (const auto& origin : origins) {
      if (origin.first == nullptr) continue;
      for (const Index& index : origin.first->from->table->indexes) {
        if (!index.is_unique || index.keys.size() < 2) continue;
        is_covering.assign(sides.size(), false);
        const auto is_covered = [&](const IndexKey& key) {
          const auto match = std::find(origins.begin(), origins.end(),
                                       std::pair(origin.first, static_cast<size_t>(key.column_index)));
          if (match != origins.end()) is_covering[match - origins.begin()] = true;
          return match != origins.end();
        };
        if (std::all_of(index.keys.begin(), index.keys.end(), is_covered)) return origin.first;
      }
    }
    is_covering.assign(sides.size(), false);
    return nullptr;
  }

  double EstimateEqualities(const std::vector<ColumnComparison>& equalities) {
    std::vector<bool> is_covering(equalities.size());
    const TableSource* table = nullptr;
    for (const auto side : {&ColumnComparison::subject, &ColumnComparison::operand}) {
      if (table != nullptr || equalities.size() < 2) break;
      ExpressionList sides;
      for (const ColumnComparison& equality : equalities) sides.push_back(equality.*side);
      table = FindCoveredTable(sides, is_covering);
    }
    double selectivity = table != nullptr ? 1 / table->row_count : 1;
    for (size_t index = 0; index < equalities.size(); ++index) {
      if (!is_covering[index])
        selectivity *= EstimateEquality(equalities[index].subject, equalities[index].operand);
    }
    return selectivity;
  }

  double EstimateMembership(BoundExpression* subject, double element_count) {
    const Distribution distribution = GetDistribution(context_, subject);
    const double distinct_count = distribution.distinct_count;
    const bool has_few_values =
        distribution.sampled_index != nullptr && distinct_count <= kMaxPinnedDistinctCount;
    return std::min(has_few_values ? kIndexedOpenRangeSelectivity : 1.0,
                    element_count / (distinct_count > 0 ? distinct_count : kDefaultDistinctCount));
  }

  double EstimateOther(BoundExpression* condition) {
    const auto arguments = condition->arguments;
    switch (condition->kind) {
      case ExpressionKind::kConstant:
        return condition->value.IsTrue() ? 1 : 0;
      case ExpressionKind::kAnd:
      case ExpressionKind::kIsTrue:
        return EstimateConjunction(arguments);
      case ExpressionKind::kOr: {
        double rejected_fraction = 1;
        for (BoundExpression* argument : arguments)
          rejected_fraction *= 1 - EstimateConjunction({&argument, 1});
        return 1 - rejected_fraction;
      }
      case ExpressionKind::kNot:
      case ExpressionKind::kIsFalse:
        return std::max(0.01, 1 - EstimateConjunction(arguments));
      case ExpressionKind::kIsNull:
        return std::max(0.001, GetDistribution(context_, arguments[0]).null_fraction);
      case ExpressionKind::kIsNotNull:
        return std::max(0.001, 1 - GetDistribution(context_, arguments[0]).null_fraction);
      case ExpressionKind::kColumn:
        return EstimateEquality(condition, MakeConstant(context_.arena, oid::kBool, Value::FromBool(true)));
      case ExpressionKind::kInList:
        return EstimateMembership(arguments[0], static_cast<double>(arguments.size() - 1));
      case ExpressionKind::kAnyArray: {
        const Value array = FindKnownValue(arguments[1]).value_or(Value());
        return EstimateMembership(arguments[0],
                                  array.IsNull() ? cost::kDefaultArrayLength
                                                 : static_cast<double>(ArrayView(array).GetElementCount()));
      }
      case ExpressionKind::kFunction:
        return condition->function->name == "~~" ? kPatternSelectivity : kDefaultSelectivity;
      default:
        return 0.5;
    }
  }

  PlanningContext& context_;
  const ColumnSet& columns_;
};

}  // namespace

double EstimateSelectivity(PlanningContext& context, const ExpressionList& conjuncts,
                           const ColumnSet& columns) {
  return std::clamp(Estimator(context, columns).EstimateConjunction(conjuncts), 0.0, 1.0);
}

double EstimateGroupCount(PlanningContext& context, const ExpressionList& keys, double row_count) {
  double group_count = 1;
  for (BoundExpression* key : keys) {
    const double distinct_count = GetDistribution(context, key).distinct_count;
    group_count =
        std::min(row_count, group_count * (distinct_count > 0 ? distinct_count : kDefaultDistinctCount));
  }
  return cost::ClampRowCount(group_count);
}

double EstimateConditionCost(const ExpressionList& conjuncts) {
  double total_cost = 0;
  for (const BoundExpression* conjunct : conjuncts) {
    ContainsExpression(*conjunct, [&](const BoundExpression& node) {
      if (!node.arguments.empty()) total_cost += cost::kCondition;
      if (IsSubquery(node) && !node.subquery->outer_columns.empty()) total_cost += cost::kSubquery;
      return false;
    });
  }
  return total_cost;
}

}  // namespace tusker::sql
