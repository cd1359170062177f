#include <gtest/gtest.h>

#include "page/redo.h"
#include "storage_protocol/copy_comparison.h"
#include "storage_protocol/quorum.h"

namespace tusker::storage {
namespace {

Epoch MakeEpoch(uint64_t counter) { return {1, counter, 0}; }

History MakeHistory(const std::vector<std::pair<uint64_t, Lsn>>& starts) {
  History history;
  for (const auto& [counter, start_lsn] : starts) history.push_back({MakeEpoch(counter), start_lsn});
  return history;
}

std::vector<Member> MakeMembers(std::string_view names) {
  std::vector<Member> members;
  for (const char name : names) members.push_back({{name}, {name}, "zone"});
  return members;
}

Votes MakeVotes(const Configuration& configuration, std::string_view names, Trust trust) {
  Votes votes;
  for (const char name : names) votes.push_back({GetSetMask(configuration, {&name, 1}), trust, 1});
  return votes;
}

std::string MakeEntry(EntryKind kind, std::string_view body) {
  std::string entry;
  Append<uint32_t>(entry, MakeEntryHeader(kind, body.size()));
  return entry.append(body);
}

TEST(HistoryTest, TheEpochAtAnLsnIsThatOfTheEntryEndingThere) {
  const History history = MakeHistory({{1, 0}, {2, 100}});
  EXPECT_TRUE(GetEpochAt(history, 0) == Epoch{});
  EXPECT_TRUE(GetEpochAt(history, 100) == MakeEpoch(1));
  EXPECT_TRUE(GetEpochAt(history, 101) == MakeEpoch(2));
}

TEST(HistoryTest, FindsTheCommonPrefix) {
  const History writer = MakeHistory({{1, 0}, {3, 100}, {5, 200}});
  EXPECT_EQ(FindCommonPrefix(MakeHistory({{1, 0}}), 50, writer), 50);
  EXPECT_EQ(FindCommonPrefix(MakeHistory({{1, 0}}), 900, writer), 100);
  EXPECT_EQ(FindCommonPrefix(MakeHistory({{1, 0}, {2, 60}}), 900, writer), 60);
  EXPECT_EQ(FindCommonPrefix(MakeHistory({{1, 0}, {3, 100}, {4, 250}}), 900, writer), 200);
  EXPECT_EQ(FindCommonPrefix(MakeHistory({{2, 0}}), 900, writer), 0);
}

TEST(HistoryTest, ARepeatedReconciliationKeepsTheWritersOwnRecords) {
  const History writer = MakeHistory({{1, 0}, {5, 200}});
  EXPECT_EQ(FindCommonPrefix(writer, 900, writer), 900);
}

TEST(QuorumTest, TheCommitPointIsTheFourthHighest) {
  Votes votes;
  for (const uint64_t lsn : {10, 60, 30, 50, 20, 40}) votes.push_back({1, Trust::kTrusted, lsn});
  votes.push_back({0, Trust::kTrusted, 70});
  EXPECT_EQ(FindQuorumValue({}, votes), 30);
  votes.resize(3);
  EXPECT_EQ(FindQuorumValue({}, votes), 0);
}

TEST(QuorumTest, AJointConfigurationNeedsBothSets) {
  const Configuration joint{MakeMembers("ABCDEF"), MakeMembers("CDEFGH")};
  EXPECT_EQ(FindQuorumValue(joint, MakeVotes(joint, "ABEF", Trust::kTrusted)), 0);
  EXPECT_EQ(FindQuorumValue(joint, MakeVotes(joint, "CDGH", Trust::kTrusted)), 0);
  EXPECT_EQ(FindQuorumValue(joint, MakeVotes(joint, "CDEF", Trust::kTrusted)), 1);
  EXPECT_EQ(FindQuorumValue(joint, MakeVotes(joint, "ACDEG", Trust::kTrusted)), 1);
}

TEST(QuorumTest, SufficiencyDiscountsRestartedNodes) {
  const auto is_sufficient = [](int trusted_count, int suspect_count, int max_rollback_nodes) {
    Votes votes(6 - trusted_count - suspect_count, {1, Trust::kEmpty, 1});
    votes.insert(votes.end(), trusted_count, {1, Trust::kTrusted, 1});
    votes.insert(votes.end(), suspect_count, {1, Trust::kSuspect, 1});
    return FindSufficientValue({}, votes, max_rollback_nodes) != 0;
  };
  EXPECT_TRUE(is_sufficient(3, 0, 2));
  EXPECT_FALSE(is_sufficient(2, 2, 2));
  EXPECT_TRUE(is_sufficient(2, 3, 2));
  EXPECT_FALSE(is_sufficient(0, 4, 2));
  EXPECT_TRUE(is_sufficient(0, 5, 2));
  EXPECT_TRUE(is_sufficient(0, 3, 0));
}

TEST(QuorumTest, RejectsAMembershipOfTheWrongSizeOrWithDuplicates) {
  EXPECT_TRUE(ValidateMembers(MakeMembers("ABCDEF")).ok());
  EXPECT_FALSE(ValidateMembers(MakeMembers("ABCDE")).ok());
  EXPECT_FALSE(ValidateMembers(MakeMembers("ABCDEA")).ok());
}

TEST(CopyComparisonTest, TellsALaggingCopyFromAWrongOne) {
  const auto count_differences = [](const PageHashes& other) {
    CopyComparison comparison;
    ComparePageHashes(MakeMembers("AB"), {{100, {{1, 50, 7}, {2, 90, 8}}, kPageIdLimit}, other}, comparison);
    return comparison.differing_page_count;
  };
  EXPECT_EQ(count_differences({100, {{1, 50, 7}, {2, 90, 8}}, kPageIdLimit}), 0);
  EXPECT_EQ(count_differences({80, {{1, 50, 7}}, kPageIdLimit}), 0);
  EXPECT_EQ(count_differences({200, {{1, 150, 9}, {2, 90, 8}}, kPageIdLimit}), 0);
  EXPECT_EQ(count_differences({100, {{1, 50, 7}}, 2}), 0);
  EXPECT_EQ(count_differences({100, {{1, 50, 6}, {2, 90, 8}}, kPageIdLimit}), 1);
  EXPECT_EQ(count_differences({100, {{1, 40, 6}}, kPageIdLimit}), 2);
}

TEST(FrameTest, AcceptsOnlyWholeEntries) {
  std::string redo;
  page::AppendWriteRecord(redo, 1, 0, 100, "bytes");
  const std::string marker = MakeEntry(EntryKind::kMarker, Encode(EpochStart{MakeEpoch(1), 40}));
  const std::string frame = marker + MakeEntry(EntryKind::kRedo, redo);
  for (size_t size = 1; size <= frame.size(); ++size) {
    EXPECT_EQ(IsWellFormedFrame(40, frame.substr(0, size)), size == marker.size() || size == frame.size());
  }
  EXPECT_FALSE(IsWellFormedFrame(41, frame));
  EXPECT_FALSE(IsWellFormedFrame(0, MakeEntry(static_cast<EntryKind>(9), redo)));
}

}  // namespace
}  // namespace tusker::storage
