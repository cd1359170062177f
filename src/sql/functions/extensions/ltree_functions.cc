// The operators and functions of the extension ltree.
#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/types/array.h"
#include "sql/types/ltree.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;
using Predicate = bool (*)(const FunctionCall&, Text, Text);

constexpr Oid kLtreeArray = kLtree + 1;
constexpr Oid kLqueryArray = kLquery + 1;

bool IsAncestor(const FunctionCall& /*call*/, Text ancestor, Text path) {
  return ancestor.empty() || (ConsumePrefix(path, ancestor) && (path.empty() || path[0] == '.'));
}

bool IsDescendant(const FunctionCall& call, Text path, Text ancestor) {
  return IsAncestor(call, ancestor, path);
}

template <auto kMatches>
bool MatchesQuery(const FunctionCall& call, Text path, Text query) {
  return kMatches(path, query, call.arena, [&] { call.context.CheckInterrupts(); });
}

std::span<Value> GetListElements(const FunctionCall& call, Value value) {
  const ArrayView array(value);
  const std::span<Value> elements = array.GetElements(call.arena);
  if (array.GetDimensions().size() > 1)
    ThrowError(sqlstate::kArraySubscriptError, "array must be one-dimensional");
  if (std::ranges::any_of(elements, &Value::IsNull))
    ThrowError(sqlstate::kNullValueNotAllowed, "array must not contain nulls");
  return elements;
}

// Either operand may be an array. The result is the first left value for which the predicate holds with a
// right one, or for a Boolean operator whether there is one. `kIsCommuted` exchanges the operands.
template <Predicate kPredicate, bool kIsCommuted = false>
Value FindMatch(const FunctionCall& call, const Value* arguments) {
  const auto get_operand = [&](size_t index) -> std::span<const Value> {
    if (IsArrayType(call.argument_types[index].oid)) return GetListElements(call, arguments[index]);
    return {arguments + index, 1};
  };
  const bool is_test = call.result_type.oid == kBool;
  const std::span<const Value> right_values = get_operand(kIsCommuted ? 0 : 1);
  for (const Value left : get_operand(kIsCommuted ? 1 : 0)) {
    for (const Value right : right_values) {
      if (right_values.size() > 1) call.context.CheckInterrupts();
      if (kPredicate(call, left.GetBytes(), right.GetBytes())) return is_test ? Value::FromBool(true) : left;
    }
  }
  return is_test ? Value::FromBool(false) : Value();
}

template <Predicate kPredicate>
constexpr auto DefineCommuted(Text name, Text commutator, Oid left, Oid right) {
  return std::to_array({DefineScalar(name, {left, right}, kBool, FindMatch<kPredicate>),
                        DefineScalar(commutator, {right, left}, kBool, FindMatch<kPredicate, true>)});
}

Value ParsePath(const FunctionCall& call, Text text) { return ParseLtreeType(kLtree, text, call.arena); }

Value Concatenate(const FunctionCall& call, Text left, Text right) {
  return ParsePath(
      call, call.arena.Copy(fmt::format("{}{}{}", left, left.empty() || right.empty() ? "" : ".", right)));
}

Text GetLevels(const FunctionCall& call, Text path, int64_t start, int64_t end) {
  const std::span<Text> labels = SplitLtree(path, call.arena);
  if (start < 0 || start >= std::ssize(labels) || start > end)
    ThrowError(sqlstate::kInvalidParameterValue, "invalid positions");
  return start == end ? "" : Text(labels[start].begin(), labels[std::min(end, std::ssize(labels)) - 1].end());
}

Text GetSubpath(const FunctionCall& call, Text path, int64_t start, std::optional<int64_t> length) {
  const auto level_count = static_cast<int64_t>(CountLtreeLevels(path));
  if (start < 0) start += level_count;
  if (start < 0) start += level_count;  // As in PostgreSQL 15.
  return GetLevels(call, path, start,
                   !length       ? kMaxLtreeLevels
                   : *length < 0 ? level_count + *length
                                 : start + *length);
}

int64_t FindSubpath(const FunctionCall& call, Text path, Text subpath, std::optional<int64_t> offset) {
  const std::span<Text> labels = SplitLtree(path, call.arena);
  const int64_t start = offset.value_or(0);
  for (int64_t index = start < 0 ? std::max<int64_t>(start + std::ssize(labels), 0) : start;
       index < std::ssize(labels) && !subpath.empty(); ++index) {
    call.context.CheckInterrupts();
    if (IsAncestor(call, subpath, Text(labels[index].begin(), path.end()))) return index;
  }
  return -1;
}

// The longest path that is a proper ancestor of all.
Value FindCommonAncestor(const FunctionCall& call, const Value* arguments) {
  const std::span<const Value> paths = call.argument_types.size() == 1
                                           ? GetListElements(call, arguments[0])
                                           : std::span(arguments, call.argument_types.size());
  const auto get_parent = [](Text path) {
    return path.substr(0, path.rfind('.') == Text::npos ? 0 : path.rfind('.'));
  };
  std::optional<Text> common;
  for (const Value path : paths) {
    if (path.GetBytes().empty()) return {};
    const Text parent = get_parent(path.GetBytes());
    if (!common) common = parent;
    while (!IsAncestor(call, *common, parent)) common = get_parent(*common);
  }
  return common ? Value::FromBytes(*common) : Value();
}

constexpr Predicate kMatchesLquery = MatchesQuery<MatchesLquery>;
constexpr Predicate kMatchesLtxtquery = MatchesQuery<MatchesLtxtquery>;

constexpr auto kOperators =
    JoinTables(DefineCommuted<IsAncestor>("@>", "<@", kLtreeArray, kLtree),
               DefineCommuted<IsDescendant>("<@", "@>", kLtreeArray, kLtree),
               DefineCommuted<kMatchesLquery>("~", "~", kLtree, kLquery),
               DefineCommuted<kMatchesLquery>("~", "~", kLtreeArray, kLquery),
               DefineCommuted<kMatchesLquery>("?", "?", kLtree, kLqueryArray),
               DefineCommuted<kMatchesLquery>("?", "?", kLtreeArray, kLqueryArray),
               DefineCommuted<kMatchesLtxtquery>("@", "@", kLtree, kLtxtquery),
               DefineCommuted<kMatchesLtxtquery>("@", "@", kLtreeArray, kLtxtquery),
               std::to_array({
                   Define<IsAncestor>("@>", {kLtree, kLtree}, kBool),
                   Define<IsDescendant>("<@", {kLtree, kLtree}, kBool),
                   DefineScalar("?@>", {kLtreeArray, kLtree}, kLtree, FindMatch<IsAncestor>),
                   DefineScalar("?<@", {kLtreeArray, kLtree}, kLtree, FindMatch<IsDescendant>),
                   DefineScalar("?~", {kLtreeArray, kLquery}, kLtree, FindMatch<kMatchesLquery>),
                   DefineScalar("?@", {kLtreeArray, kLtxtquery}, kLtree, FindMatch<kMatchesLtxtquery>),
                   Define<Concatenate>("||", {kLtree, kLtree}, kLtree),
                   Define<Concatenate>("||", {kLtree, kText}, kLtree),
                   Define<Concatenate>("||", {kText, kLtree}, kLtree),
               }));

constexpr auto kFunctions = JoinTables(
    DefineOptionalArguments<1>(Define<GetSubpath>("subpath", {kLtree, kInt4, kInt4}, kLtree)),
    DefineOptionalArguments<1>(Define<FindSubpath>("index", {kLtree, kLtree, kInt4}, kInt4)),
    DefineOptionalArguments<5>(DefineScalar("lca", {kLtree, kLtree, kLtree, kLtree, kLtree, kLtree, kLtree},
                                            kLtree, FindCommonAncestor)),
    std::to_array({
        DefineScalar("lca", {kLtreeArray}, kLtree, FindCommonAncestor),
        Define<GetLevels>("subltree", {kLtree, kInt4, kInt4}, kLtree),
        Define<CountLtreeLevels>("nlevel", {kLtree}, kInt4),
        Define<ParsePath>("text2ltree", {kText}, kLtree),
        Define("ltree2text", {kLtree}, kText, [](Value path) { return path; }),
    }));

}  // namespace

std::span<const Function> GetLtreeFunctions() { return kFunctions; }
std::span<const Function> GetLtreeOperators() { return kOperators; }

}  // namespace tusker::sql
