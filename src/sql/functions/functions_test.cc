// Resolution and the calling convention. tests/sql/test_functions.py compares results with PostgreSQL's.
#include <gtest/gtest.h>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/cast.h"
#include "sql/functions/resolve.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

using namespace oid;

struct Literal {
  Oid type;
  std::string_view text;
};

// The text of the result, or the SQLSTATE.
std::string Evaluate(std::string_view name, const std::vector<Literal>& literals) {
  FunctionContext context;
  memory::Arena arena;
  try {
    std::vector<Oid> literal_types;
    for (const Literal& literal : literals) literal_types.push_back(literal.type);
    const ResolvedFunction resolved = ResolveFunction(name, literal_types);
    const std::vector<Type> types(resolved.argument_types.begin(), resolved.argument_types.end());
    std::vector<Value> arguments;
    for (const auto& [type, text] : literals) {
      arguments.push_back(CastValue(ParseText(type, text, context, arena), type, types[arguments.size()],
                                    CastContext::kImplicit, context, arena));
    }
    std::string text;
    FormatText(resolved.result_type,
               resolved.function->scalar({context, arena, types, resolved.result_type}, arguments.data()),
               context, text);
    return text;
  } catch (const Error& error) {
    return std::string(error.sqlstate.GetCode());
  }
}

TEST(ResolveTest, ChoosesPostgresqlsOverloads) {
  EXPECT_EQ(ResolveOperator("+", kInt2, kInt8).result_type, kInt8);
  EXPECT_EQ(ResolveOperator("+", kInt4, kFloat4).result_type, kFloat8);
  EXPECT_EQ(ResolveOperator("*", kInt4, kNumeric).result_type, kNumeric);
  EXPECT_EQ(ResolveOperator("=", kVarchar, kUnknown).argument_types, (std::vector{kText, kText}));
  EXPECT_EQ(ResolveOperator("=", kBpchar, kVarchar).argument_types, (std::vector{kBpchar, kBpchar}));
  EXPECT_EQ(ResolveOperator("=", kRegclass, kInt4).argument_types, (std::vector{kOid, kOid}));
  EXPECT_EQ(ResolveOperator("<", kFirstUser, kUnknown).argument_types, (std::vector{kFirstUser, kFirstUser}));
  EXPECT_EQ(ResolveOperator("||", kInt4Array, kInt8).result_type, kInt8Array);
  EXPECT_EQ(ResolveFunction("array_agg", std::array{kFirstUser}).result_type, kFirstUser + 1);
  EXPECT_EQ(FindCommonType(std::array{kInt4, kUnknown, kNumeric}), kNumeric);
  EXPECT_EQ(FindCommonType(std::array{kInt4, kText}), kInvalid);
}

TEST(ResolveTest, ReportsMissingAndAmbiguousCalls) {
  EXPECT_EQ(Evaluate("=", {{kInt4, "1"}, {kText, "1"}}), "42883");
  EXPECT_EQ(Evaluate("+", {{kUnknown, "1"}, {kUnknown, "1"}}), "42725");
  EXPECT_EQ(Evaluate("to_tsvector", {{kText, "a"}}), "0A000");
}

TEST(ResolveTest, FindsRegisteredFunctions) {
  static constexpr Function kTable[] = {
      Define("test_double", {kInt8}, kInt8, [](int64_t value) { return 2 * value; })};
  RegisterFunctions(kTable);
  RegisterFunctions(kTable);
  EXPECT_EQ(Evaluate("test_double", {{kInt2, "21"}}), "42");
}

TEST(FunctionTest, ComputesResults) {
  EXPECT_EQ(Evaluate("/", {{kNumeric, "1"}, {kInt4, "3"}}), "0.33333333333333333333");
  EXPECT_EQ(Evaluate("/", {{kInt4, "-2147483648"}, {kInt4, "-1"}}), "22003");
  EXPECT_EQ(Evaluate("+", {{kDate, "2024-01-31"}, {kInterval, "1 month"}}), "2024-02-29 00:00:00");
  EXPECT_EQ(Evaluate("~~", {{kText, "Zürich"}, {kUnknown, "Z_r%h"}}), "t");
  EXPECT_EQ(Evaluate("#>>", {{kJsonb, R"({"a": [1, "x"]})"}, {kUnknown, "{a,-1}"}}), "x");
}

TEST(FunctionTest, RefusesOversizedResults) {
  EXPECT_EQ(Evaluate("repeat", {{kText, "abc"}, {kInt4, "2147483647"}}), "54000");
  EXPECT_EQ(Evaluate("^", {{kNumeric, "10"}, {kNumeric, "2000000000"}}), "22003");
}

TEST(AggregateTest, ReplacingTheExtremeReusesMemory) {
  FunctionContext context;
  memory::Arena arena;
  const AggregateFunctions& max = *ResolveFunction("max", std::array{kText}).function->aggregate;
  const Type type = kText;
  const FunctionCall call{context, arena, {&type, 1}, type};
  void* state = arena.NewArray<char>(max.state_bytes).data();
  for (int number = 100'000; number < 200'000; ++number) {
    const std::string text = std::to_string(number);
    const Value value = Value::FromBytes(text);
    max.update(call, state, &value);
  }
  EXPECT_EQ(max.finalize(call, state).GetBytes(), "199999");
  EXPECT_LE(arena.GetAllocatedBytes(), 4096U);
}

}  // namespace
}  // namespace tusker::sql
