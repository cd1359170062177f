#include "transaction/outcome/session_marks.h"

#include <gtest/gtest.h>

#include "transaction/testing/test_engine.h"

namespace tusker::transaction {
namespace {

class SessionMarksTest : public testing::Test, private io::Clock {
 protected:
  // Returns the id of the new compute.
  uint64_t Restart(uint64_t random) {
    return marks_.emplace(engine_.GetPool(), GetClock(), memory_).BeginCompute(random);
  }

  void WriteMarks(uint32_t session_id, int count) {
    for (; count > 0; --count) marks_->Write(session_id);
  }

  std::optional<uint64_t> FindLastNumber(uint64_t compute_id, uint32_t session_id,
                                         SessionMarks::Kind kind = SessionMarks::Kind::kChange) {
    const std::optional<SessionMarks::Mark> mark = marks_->FindMark(compute_id, session_id, kind);
    return mark ? std::optional(mark->number) : std::nullopt;
  }

  TestEngine engine_;
  ShardedReservation memory_{engine_.GetAccountant(), memory::Consumer::kTransactions};
  std::optional<SessionMarks> marks_;
  int64_t monotonic_ns_ = 0;

 private:
  io::Clock& GetClock() { return *this; }
  int64_t GetMonotonicNs() const override { return monotonic_ns_; }
  int64_t GetWallTimeUs() const override { return 0; }
};

TEST_F(SessionMarksTest, NextComputeFindsTheLastMarkOfEachSession) {
  const uint64_t lost_id = Restart(101);
  EXPECT_EQ(FindLastNumber(lost_id, 7), 0);
  WriteMarks(7, 2);
  WriteMarks(8, 1);
  const uint64_t next_id = Restart(201);
  EXPECT_EQ(FindLastNumber(lost_id, 7), 2);
  EXPECT_EQ(FindLastNumber(lost_id, 8), 3);
  EXPECT_EQ(FindLastNumber(lost_id, 9), 0);
  EXPECT_EQ(FindLastNumber(next_id, 7), 0);
  EXPECT_EQ(FindLastNumber(lost_id | 1, 7), std::nullopt);
}

TEST_F(SessionMarksTest, ReleasedMarkIsErasedUnlessItIsAdopted) {
  const uint64_t id = Restart(101);
  for (const uint32_t session_id : {7, 8}) marks_->Write(session_id);
  for (const uint32_t session_id : {7, 8}) marks_->Release(session_id);
  EXPECT_TRUE(marks_->Adopt(8));
  EXPECT_FALSE(marks_->Adopt(9));
  WriteMarks(9, 3);
  EXPECT_EQ(FindLastNumber(id, 7), 0);
  EXPECT_EQ(FindLastNumber(id, 8), 2);
}

TEST_F(SessionMarksTest, DelayedReleaseErasesEveryKindAfterItsDelay) {
  using enum SessionMarks::Kind;
  const uint64_t id = Restart(101);
  for (const uint32_t session_id : {7, 8}) marks_->Write(session_id, kSequenceValues, "values");
  ASSERT_TRUE(marks_->TryWriteTermination(7));
  marks_->Release(8, io::kNoDeadline);
  WriteMarks(9, 3);
  EXPECT_EQ(FindLastNumber(id, 7, kTermination), 3);
  monotonic_ns_ += SessionMarks::kRetentionNs;
  WriteMarks(9, 3);
  for (const auto kind : {kSequenceValues, kTermination}) EXPECT_EQ(FindLastNumber(id, 7, kind), 0);
  EXPECT_EQ(marks_->FindMark(id, 8, kSequenceValues)->payload, "values");
  EXPECT_TRUE(marks_->Adopt(8));
}

TEST_F(SessionMarksTest, ExpiredMarksAreUnknownAndNotAbsent) {
  std::vector<uint64_t> lost_ids;
  for (const uint64_t random : {100, 300}) {
    lost_ids.push_back(Restart(random));
    for (const uint32_t session_id : {7, 8, 9}) marks_->Write(session_id);
  }
  const uint64_t id = Restart(200);
  WriteMarks(7, 10);
  for (const uint64_t lost_id : lost_ids) EXPECT_EQ(FindLastNumber(lost_id, 7), 1);
  monotonic_ns_ += SessionMarks::kRetentionNs;
  WriteMarks(8, 10);
  for (const uint64_t lost_id : lost_ids) {
    for (const uint32_t session_id : {7, 9, 10}) EXPECT_EQ(FindLastNumber(lost_id, session_id), std::nullopt);
  }
  EXPECT_EQ(FindLastNumber(id, 7), 10);
  EXPECT_EQ(FindLastNumber(id, 9), 0);
}

}  // namespace
}  // namespace tusker::transaction
