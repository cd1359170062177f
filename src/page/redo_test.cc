#include "page/redo.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "page/operation.h"
#include "page/slotted_page.h"

namespace tusker::page {
namespace {

std::string Encode(const Operation& operation) {
  std::string encoded(kMaxOperationHeaderBytes + operation.key.size() + operation.bytes.size(), '\0');
  encoded.resize(EncodeOperation(encoded.data(), operation) - encoded.data());
  return encoded;
}

TEST(RedoTest, AppliesOnlyAtPreviousLsn) {
  std::string redo;
  AppendWriteRecord(redo, 7, 0, 100, "first", /*initializes_page=*/true);
  AppendWriteRecord(redo, 7, 10, 200, "second");
  RedoReader reader(redo);
  RedoRecord first;
  RedoRecord second;
  ASSERT_TRUE(reader.ReadRecord(first) && reader.ReadRecord(second));
  EXPECT_TRUE(first.InitializesPage());
  EXPECT_FALSE(second.InitializesPage());

  std::string page(kPageBytes, 'x');
  EXPECT_EQ(ApplyRedo(page.data(), second, 20), ApplyResult::kLsnMismatch);
  EXPECT_EQ(ApplyRedo(page.data(), first, 10), ApplyResult::kApplied);
  EXPECT_EQ(ApplyRedo(page.data(), second, 20), ApplyResult::kApplied);
  EXPECT_EQ(GetPageLsn(page.data()), 20U);
  EXPECT_EQ(page.substr(199, 8), std::string("\0second\0", 8));
}

TEST(RedoTest, TruncatedRecordIsInvalid) {
  std::string redo;
  AppendWriteRecord(redo, 300, 70000, 100, "bytes");
  for (size_t length = 1; length < redo.size(); ++length) {
    RedoReader reader(std::string_view(redo).substr(0, length));
    RedoRecord record;
    EXPECT_FALSE(reader.ReadRecord(record));
    EXPECT_FALSE(reader.IsValid());
  }
}

TEST(RedoTest, RejectsWritesOutsidePayload) {
  std::string page(kPageBytes, '\0');
  EXPECT_FALSE(ApplyOperations(page.data(), Encode(Operation::Write(kPageHeaderBytes - 1, "x"))));
  EXPECT_FALSE(ApplyOperations(page.data(), Encode(Operation::Write(kPageBytes - 1, "xx"))));
  EXPECT_FALSE(ApplyOperations(page.data(), Encode(Operation::InsertCell(0, "key", "value"))));
  EXPECT_TRUE(ApplyOperations(page.data(), Encode(Operation::Write(kPageBytes - 1, "x"))));
}

TEST(RedoTest, ChecksumCoversIdsLsnAndContent) {
  std::string page(kPageBytes, '\0');
  SetPageChecksum(page.data(), 1, 2);
  EXPECT_TRUE(VerifyPageChecksum(page.data(), 1, 2));
  EXPECT_FALSE(VerifyPageChecksum(page.data(), 2, 2));
  EXPECT_FALSE(VerifyPageChecksum(page.data(), 1, 3));
  for (const size_t offset : {size_t{0}, kTypeOffset, kPageBytes - 1}) {
    std::string damaged = page;
    damaged[offset] ^= 1;
    EXPECT_FALSE(VerifyPageChecksum(damaged.data(), 1, 2));
  }
}

TEST(RedoTest, CellOperationsMatchModel) {
  std::mt19937_64 random(1);
  std::vector<char> page(kPageBytes);
  std::vector<std::string> values;
  ASSERT_TRUE(ApplyOperations(page.data(), Encode(Operation::Format(PageType::kTree))));
  const SlottedPage node(page.data());
  for (int step = 0; step < 30000; ++step) {
    const std::string bytes(random() % 200, static_cast<char>(step));
    const size_t slot = random() % (values.size() + 1);
    if (slot == values.size() || random() % 3 == 0) {
      const bool fits = SlottedPage::GetStoredBytes(1, bytes.size()) <= node.GetFreeBytes();
      ASSERT_EQ(ApplyOperations(page.data(), Encode(Operation::InsertCell(slot, "k", bytes))), fits);
      if (fits) values.insert(values.begin() + slot, bytes);
    } else if (random() % 3 == 0 || bytes.size() > node.GetFreeBytes()) {
      ASSERT_TRUE(ApplyOperations(page.data(), Encode(Operation::EraseCells(slot, 1))));
      values.erase(values.begin() + slot);
    } else {
      const size_t offset = random() % (values[slot].size() + 1);
      const size_t removed_bytes = random() % (values[slot].size() - offset + 1);
      ASSERT_TRUE(
          ApplyOperations(page.data(), Encode(Operation::SpliceValue(slot, offset, removed_bytes, bytes))));
      values[slot].replace(offset, removed_bytes, bytes);
    }
    ASSERT_EQ(node.GetCellCount(), values.size());
    for (size_t index = 0; index < values.size(); ++index)
      ASSERT_EQ(node.GetCell(index).value, values[index]);
  }
}

// Meaningful under AddressSanitizer: the page is exactly one allocation.
TEST(RedoTest, AnImageReplacesAnyPageAndADamagedOneIsMemorySafe) {
  std::string expected(kPageBytes, '\0');
  ASSERT_TRUE(
      ApplyOperations(expected.data(), Encode(Operation::Format(PageType::kTree)) +
                                           Encode(Operation::InsertCell(0, "key", std::string(900, 'v')))));
  SetPageLsn(expected.data(), 77);
  std::string body(kPageBytes, '\0');
  EXPECT_EQ(EncodeImageOperation(expected.data(), std::span(body).first(20)), 0);
  body.resize(EncodeImageOperation(expected.data(), body));
  EXPECT_LT(body.size(), 100);
  EXPECT_TRUE(IsImageOperation(body));
  EXPECT_FALSE(IsImageOperation(body + Encode(Operation::Write(100, "x"))));

  std::string page(kPageBytes, 'x');
  EXPECT_EQ(ApplyRedo(page.data(), {1, 0, body}, 77), ApplyResult::kApplied);
  EXPECT_TRUE(page == expected);
  for (size_t index = 1; index < body.size(); ++index) {
    EXPECT_FALSE(ApplyOperations(page.data(), body.substr(0, index)));
    std::string damaged = body;
    damaged[index] = static_cast<char>(~damaged[index]);
    static_cast<void>(ApplyOperations(page.data(), damaged));
  }
}

TEST(RedoTest, DamagedPagesAreMemorySafe) {
  std::mt19937_64 random(2);
  std::vector<char> page(kPageBytes);
  for (int step = 0; step < 100000; ++step) {
    if (step % 200 == 0) {
      ASSERT_TRUE(ApplyOperations(page.data(), Encode(Operation::Format(PageType::kTree))));
    }
    if (step % 200 > 100)
      page[kPageHeaderBytes + random() % (step % 2 == 0 ? 64 : 8000)] = static_cast<char>(random());
    const std::string bytes(random() % 600, 'b');
    const Operation operation{static_cast<OperationCode>(3 + random() % 5),
                              random() % 8,
                              random() % 40,
                              random() % 3,
                              "key",
                              bytes};
    static_cast<void>(ApplyOperations(page.data(), Encode(operation)));
  }
}

}  // namespace
}  // namespace tusker::page
