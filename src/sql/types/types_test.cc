#include <gtest/gtest.h>

#include <random>

#include "common/error.h"
#include "sql/types/compare.h"
#include "sql/types/datetime.h"
#include "sql/types/format.h"
#include "sql/types/key.h"
#include "sql/types/record.h"
#include "sql/types/stored.h"

namespace tusker::sql {
namespace {

constexpr Oid kEnumType = oid::kFirstUser;

class TestContext : public TypeContext {
 public:
  const std::vector<EnumLabel>* FindEnumLabels(Oid /*enum_type*/) override { return &labels_; }

 private:
  std::vector<EnumLabel> labels_{{-5, "reserved"}, {1LL << 40, "paid"}};
};

struct OrderedValues {
  Oid type;
  std::vector<std::string_view> texts;  // Canonical, in strictly ascending order.
};

std::vector<OrderedValues> GetOrderedValues() {
  return {
      {oid::kInt8,
       {"-9223372036854775808", "-65537", "-257", "-256", "-1", "0", "199", "200", "255", "256",
        "9223372036854775807"}},
      {oid::kFloat8, {"-Infinity", "-1e+300", "-0.5", "0", "1e-300", "1", "Infinity", "NaN"}},
      {oid::kNumeric,
       {"-Infinity", "-100000000000000000000.5", "-10", "-1.01", "-1", "-0.001", "0.00", "0.001", "1",
        "1.001", "9.9", "10", "100000000000000000000", "Infinity", "NaN"}},
      {oid::kText, {"", "\x01", "A", "a", "a ", "ab", "é"}},
      {oid::kBpchar, {" ", "a  ", "a b"}},
      {oid::kBytea, {"\\x", "\\x00", "\\x0000", "\\x0001", "\\x01", "\\x02", "\\xff", "\\xff00"}},
      {oid::kInet, {"10.0.0.0/8", "10.0.0.1", "10.1.0.0/16", "::1"}},
      {oid::kDate, {"-infinity", "0001-12-31 BC", "0001-01-01", "2024-02-29", "infinity"}},
      {oid::kTimetz, {"01:00:00+05:30", "01:00:00+01", "00:00:00+00", "23:00:00-08"}},
      {oid::kInterval, {"-1 days", "00:00:00", "23:59:59.999999", "1 day", "1 mon", "31 days"}},
      {oid::kJsonb,
       {"[]", "null", "\"a\"", "-1.5", "2", "false", "true", "[2]", "[1, 1]", "{}", "{\"a\": [1]}"}},
      {oid::kInt4Array, {"{}", "[0:0]={1}", "{1}", "{1,2}", "{{1,2}}", "{1,NULL}", "{2}"}},
      {kEnumType, {"reserved", "paid"}},
      {kEnumType + 1, {"{reserved,paid}", "{paid}"}},
  };
}

class TypesTest : public testing::Test {
 protected:
  Value Parse(Type type, std::string_view text) { return ParseText(type, text, context_, arena_); }

  std::string Format(Oid type, Value value) {
    std::string text;
    FormatText(type, value, context_, text);
    return text;
  }

  // The canonical text, or the SQLSTATE.
  std::string Normalize(Type type, std::string_view text) {
    try {
      return Format(type.oid, Parse(type, text));
    } catch (const Error& error) {
      return std::string(error.sqlstate.GetCode());
    }
  }

  static std::string EncodeKey(Oid type, Value value, KeyOrder order = {}) {
    std::string key;
    AppendKey(GetRepresentation(type), value, order, key);
    return key;
  }

  TestContext context_;
  memory::Arena arena_;
};

TEST_F(TypesTest, EveryFormRoundTrips) {
  for (const auto& [type, texts] : GetOrderedValues()) {
    for (const std::string_view text : texts) {
      const Value value = Parse(type, text);
      EXPECT_EQ(Format(type, value), text);
      std::string binary;
      FormatBinary(type, value, context_, binary);
      EXPECT_EQ(Format(type, ParseBinary(type, binary, context_, arena_)), text);
      StoredBuffer buffer;
      const Representation representation = GetRepresentation(type);
      EXPECT_EQ(Format(type, DecodeStored(representation, EncodeStored(representation, value, buffer))),
                text);
    }
  }
}

TEST_F(TypesTest, KeysFollowTheOrderOfValues) {
  for (const auto& [type, texts] : GetOrderedValues()) {
    for (size_t index = 1; index < texts.size(); ++index) {
      SCOPED_TRACE(texts[index]);
      const Value low = Parse(type, texts[index - 1]);
      const Value high = Parse(type, texts[index]);
      EXPECT_LT(CompareValues(GetRepresentation(type), low, high), 0);
      // The suffix stands for a following column.
      EXPECT_LT(EncodeKey(type, low) + "\xff", EncodeKey(type, high));
      EXPECT_GT(EncodeKey(type, low, {.is_descending = true}),
                EncodeKey(type, high, {.is_descending = true}) + "\xff");
      EXPECT_LT(EncodeKey(type, high), EncodeKey(type, Value::Null()));
      EXPECT_GT(EncodeKey(type, low), EncodeKey(type, Value::Null(), {.nulls_first = true}));
    }
  }
}

TEST_F(TypesTest, KeysCanBeSkippedAndDecoded) {
  for (const auto& [type, texts] : GetOrderedValues()) {
    const Representation representation = GetRepresentation(type);
    for (const std::string_view text : texts) {
      for (const KeyOrder order : {KeyOrder{}, KeyOrder{.is_descending = true}}) {
        const std::string column = EncodeKey(type, Parse(type, text), order);
        const std::string key = column + column;
        std::string_view rest = key;
        SkipKey(representation, order, rest);
        ASSERT_EQ(rest, column);
        if (!IsKeyDecodable(representation)) continue;
        EXPECT_EQ(Format(type, DecodeKey(representation, order, rest, arena_)), text);
        EXPECT_TRUE(rest.empty());
      }
    }
  }
}

TEST_F(TypesTest, EqualValuesShareKeyAndHash) {
  const OrderedValues pairs[] = {{oid::kNumeric, {"1.5", "1.50000000000000000000000"}},
                                 {oid::kFloat8, {"0", "-0"}},
                                 {oid::kBpchar, {"a", "a  "}},
                                 {oid::kInterval, {"1 mon", "720 hours"}},
                                 {oid::kJsonb, {"[1]", "[1.0]"}}};
  for (const auto& [type, texts] : pairs) {
    const Value left = Parse(type, texts[0]);
    const Value right = Parse(type, texts[1]);
    EXPECT_EQ(EncodeKey(type, left), EncodeKey(type, right));
    EXPECT_EQ(HashValue(GetRepresentation(type), left), HashValue(GetRepresentation(type), right));
  }
}

// These bytes are on users' disks.
TEST_F(TypesTest, KeyFormatIsStable) {
  EXPECT_EQ(EncodeKey(oid::kInt4, Value::FromInteger(1)), "\x21");
  EXPECT_EQ(EncodeKey(oid::kInt8, Value::FromInteger(0x1234)), "\xe9\x12\x34");
  EXPECT_EQ(EncodeKey(oid::kInt2, Value::FromInteger(-2)), "\x1f\xfe");
  EXPECT_EQ(EncodeKey(oid::kText, Value::FromBytes("z")), std::string("\x01z\0", 3));
}

TEST_F(TypesTest, CalendarConversionsAreInverses) {
  std::mt19937_64 random(1);
  for (int count = 0; count < 100'000; ++count) {
    const int64_t date = static_cast<int64_t>(random() % 10'000'000) - kEpochJulianDay;
    ASSERT_EQ(ConvertCivilToDate(ConvertDateToCivil(date)), date);
  }
}

TEST_F(TypesTest, AppliesTypmodsOnInput) {
  const auto make_type = [](Oid type, std::vector<int32_t> modifiers) {
    return Type(type, EncodeTypmod(type, modifiers));
  };
  EXPECT_EQ(Normalize(make_type(oid::kVarchar, {2}), "äö  "), "äö");
  EXPECT_EQ(Normalize(make_type(oid::kVarchar, {2}), "äöü"), "22001");
  EXPECT_EQ(Normalize(make_type(oid::kBpchar, {3}), "ä"), "ä  ");
  EXPECT_EQ(Normalize(make_type(oid::kNumeric, {4, 2}), "99.994"), "99.99");
  EXPECT_EQ(Normalize(make_type(oid::kNumeric, {4, 2}), "99.995"), "22003");
  EXPECT_EQ(FormatTypeName(make_type(oid::kTimestamptz, {3})), "timestamp(3) with time zone");
}

TEST_F(TypesTest, RefusesDeepNestingAndInvalidEncoding) {
  EXPECT_EQ(Normalize(oid::kJsonb, std::string(100'000, '[')), "54001");
  EXPECT_EQ(Normalize(oid::kJson, std::string(100'000, '[')), "54001");
  EXPECT_EQ(Normalize(oid::kInt4Array, std::string(100'000, '{')), "54000");
  for (const std::string_view text : {"\xc0\x80", "\xed\xa0\x80", "12345678\xe2\x82", "\xf4\x90\x80\x80"})
    EXPECT_THROW(ValidateUtf8(text), Error);
  EXPECT_THROW(ValidateUtf8(std::string("1234\0"
                                        "6789",
                                        9)),
               Error);
}

TEST_F(TypesTest, FindsOnlyZonesOfTzdata) {
  std::string name;
  ASSERT_TRUE(TimeZone::Find("europe/BERLIN", &name));
  EXPECT_EQ(name, "Europe/Berlin");
  EXPECT_FALSE(TimeZone::Find("../zoneinfo/Europe/Berlin"));
  EXPECT_FALSE(TimeZone::Find("Europe"));
}

TEST_F(TypesTest, FormatsRecords) {
  const RecordField fields[] = {{"a", oid::kInt4, Value::FromInteger(1)},
                                {"b", oid::kText, {}},
                                {"c", oid::kText, Value::FromBytes("x \"y\"")}};
  const Value record = MakeRecord(fields, arena_);
  EXPECT_EQ(Format(oid::kRecord, record), R"((1,,"x ""y"""))");
  EXPECT_TRUE(GetRecordField(record, 1).IsNull());
}

}  // namespace
}  // namespace tusker::sql
