#include "transaction/row.h"

#include <gtest/gtest.h>

#include "transaction/cursor.h"
#include "transaction/testing/test_session.h"

namespace tusker::transaction {
namespace {

TEST(RowTest, RoundTripsAtEveryOffsetWidth) {
  for (const size_t byte_count : {0, 126, 127, 128, 32766, 32767, 32768, 100000}) {
    const std::string column(byte_count, 'x');
    RowBuilder builder;
    builder.AddNull();
    builder.AddColumn(column);
    builder.AddColumn("");
    builder.AddColumn("z");
    const RowView row = builder.Finish();
    ASSERT_EQ(row.GetColumnCount(), 4);
    EXPECT_TRUE(row.IsNull(0));
    EXPECT_EQ(row.GetColumn(1), column);
    EXPECT_FALSE(row.IsNull(2));
    EXPECT_EQ(row.GetColumn(3), "z");
    const std::string_view prefix = row.GetBytes().substr(0, row.GetBytes().size() - 1);
    EXPECT_TRUE(RowView::HasColumns(prefix, 3));
    EXPECT_FALSE(RowView::HasColumns(prefix, 4));
  }
}

TEST(RowTest, ComparesOnlyMaskedColumns) {
  const std::string left = MakeTestRow({"a", "b"});
  const std::string right = MakeTestRow({"a", "x", "c"});
  EXPECT_TRUE(AreColumnsEqual(RowView(left), RowView(right), GetColumnBit(0) | GetColumnBit(5)));
  EXPECT_FALSE(AreColumnsEqual(RowView(left), RowView(right), GetColumnBit(1)));
  EXPECT_FALSE(AreColumnsEqual(RowView(left), RowView(right), GetColumnBit(2)));
}

TEST(RowTest, ComputesPrefixUpperBound) {
  EXPECT_EQ(GetPrefixUpperBound("ab"), "ac");
  EXPECT_EQ(GetPrefixUpperBound("a\xff\xff"), "b");
  EXPECT_EQ(GetPrefixUpperBound("\xff"), "");
}

}  // namespace
}  // namespace tusker::transaction
