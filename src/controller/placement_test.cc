#include "controller/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace tusker::controller {
namespace {

using testing::UnorderedElementsAre;

// The first letter of a name is the node's zone.
std::vector<Candidate> MakeCandidates(const std::vector<std::string>& up_names,
                                      const std::vector<std::string>& down_names = {}) {
  std::vector<Candidate> candidates;
  for (const auto* names : {&down_names, &up_names}) {
    for (const std::string& name : *names)
      candidates.push_back({{.name = name, .zone = name.substr(0, 1)}, names == &up_names});
  }
  return candidates;
}

std::vector<std::string> ListNames(const std::vector<storage::Member>& members) {
  std::vector<std::string> names;
  names.reserve(members.size());
  for (const storage::Member& member : members) names.push_back(member.name);
  return names;
}

std::vector<storage::Member> MakeMembers() {
  return ChooseMembers(MakeCandidates({"a1", "a2", "b1", "b2", "c1", "c2"})).value();
}

TEST(PlacementTest, SpreadsVolumesEvenlyWithTwoCopiesInEachZone) {
  std::vector<Candidate> candidates =
      MakeCandidates({"a1", "a2", "a3", "b1", "b2", "b3", "b4", "c1", "c2", "c3", "c4", "c5"});
  for (int index = 0; index < 300; ++index) {
    const std::vector<storage::Member> members = ChooseMembers(candidates).value();
    for (Candidate& candidate : candidates)
      candidate.load += FindMember(members, candidate.node.name) != nullptr;
  }
  const std::map<std::string, int64_t> expected_loads = {{"a", 200}, {"b", 150}, {"c", 120}};
  for (const Candidate& candidate : candidates)
    EXPECT_EQ(candidate.load, expected_loads.at(candidate.node.zone));
}

TEST(PlacementTest, AvoidsNodesThatAreDownOrDraining) {
  std::vector<Candidate> candidates = MakeCandidates({"b3", "a1", "a2", "b1", "b2", "c1", "c2"}, {"a3"});
  candidates[1].node.is_draining = true;
  EXPECT_THAT(ListNames(ChooseMembers(candidates).value()),
              UnorderedElementsAre("a1", "a2", "b1", "b2", "c1", "c2"));
  EXPECT_FALSE(ChooseMembers(MakeCandidates({"a1", "a2", "a3", "b1", "b2", "c1"})).ok());
}

TEST(PlacementTest, CountsAllSpellingsOfAZoneAsOne) {
  const std::vector<Candidate> candidates = MakeCandidates({"a1", "a2", "A3", "A4", "b1", "b2", "c1", "c2"});
  EXPECT_THAT(ListNames(ChooseMembers(candidates).value()),
              UnorderedElementsAre("a1", "a2", "b1", "b2", "c1", "c2"));
  EXPECT_EQ(ChooseReplacement(candidates, MakeMembers(), 0)->name, "A3");

  std::vector<storage::Member> members;
  for (size_t index = 0; index < storage::kMemberCount; ++index)
    members.push_back({candidates[index].node.name, "", candidates[index].node.zone});
  EXPECT_TRUE(IsZoneOverfull(members, "A"));
  EXPECT_EQ(ChooseReplacement(candidates, members, 0)->name, "c1");
}

TEST(PlacementTest, ScattersVolumesInsteadOfFormingGroups) {
  std::vector<std::string> names;
  for (const char zone : {'a', 'b', 'c'}) {
    for (char number = '1'; number <= '6'; ++number) names.push_back({zone, number});
  }
  std::vector<Candidate> candidates = MakeCandidates(names);
  std::set<std::set<std::string>> groups;
  for (storage::VolumeId id = 1; id <= 30; ++id) {
    const std::vector<std::string> chosen = ListNames(ChooseMembers(ScatterLoads(candidates, id)).value());
    groups.emplace(chosen.begin(), chosen.end());
    for (Candidate& candidate : candidates)
      AddCopies(candidate, {}, static_cast<int>(std::ranges::count(chosen, candidate.node.name)));
  }
  EXPECT_GE(groups.size(), 29);
  const auto [lightest, heaviest] = std::ranges::minmax(candidates, {}, &Candidate::load);
  EXPECT_FALSE(IsMoveWorthwhile({}, heaviest, lightest));
}

TEST(PlacementTest, ANodeThatIsLowOnSpaceTakesSlicesOnlyIfItsZoneNeedsIt) {
  std::vector<Candidate> nodes = MakeCandidates({"a0", "a1", "a2", "a3", "b0"});
  for (Candidate& node : nodes) node.disk_free_bytes = node.disk_total_bytes = 252 * kGiB;
  nodes[0].disk_free_bytes = 24 * kGiB;
  EXPECT_FALSE(CanTakeSlices(nodes[0], nodes));
  nodes[1].disk_free_bytes = 3 * kGiB;
  EXPECT_TRUE(CanTakeSlices(nodes[0], nodes));
  EXPECT_FALSE(CanTakeSlices(nodes[1], nodes));
}

TEST(PlacementTest, WeighsBytesUnitsAndFreeDisk) {
  std::vector<Candidate> nodes = MakeCandidates({"a0", "b0", "c0", "a1", "a2", "b1", "b2", "c1", "c2"});
  for (Candidate& node : nodes) {
    node.disk_free_bytes = node.disk_total_bytes = 1000 * kGiB;
    if (!node.node.name.ends_with('0')) AddCopies(node, {}, 100);
  }
  AddCopies(nodes[0], {.stored_bytes = 400 * kGiB}, 1);
  AddCopies(nodes[1], {.units = 64}, 1);
  nodes[2].disk_free_bytes = 50 * kGiB;
  EXPECT_THAT(ListNames(ChooseMembers(nodes).value()),
              UnorderedElementsAre("a1", "a2", "b1", "b2", "c1", "c2"));

  EXPECT_FALSE(IsMoveWorthwhile({.stored_bytes = 400 * kGiB}, nodes[0], nodes[3]));  // It would move back.
  EXPECT_TRUE(IsMoveWorthwhile({}, nodes[0], nodes[3]));
  EXPECT_TRUE(IsMoveWorthwhile({.stored_bytes = kGiB}, nodes[2], nodes[7]));
  EXPECT_FALSE(IsMoveWorthwhile({}, nodes[7], nodes[2]));
}

TEST(PlacementTest, BalancesNodesWhoseDisksAreEquallyFull) {
  std::vector<Candidate> nodes = MakeCandidates({"a0", "a1"});
  for (Candidate& node : nodes) {
    node.disk_total_bytes = 1000 * kGiB;
    node.disk_free_bytes = 150 * kGiB;
  }
  AddCopies(nodes[0], {}, 100);
  EXPECT_TRUE(IsMoveWorthwhile({}, nodes[0], nodes[1]));
  nodes[0].disk_free_bytes = 500 * kGiB;
  EXPECT_FALSE(IsMoveWorthwhile({}, nodes[0], nodes[1]));
}

TEST(PlacementTest, RebuildPrefersTheVolumesOwnZones) {
  const auto members = ReplaceDownMembers(
      MakeCandidates({"d1", "d2", "c3", "a3", "b3", "b2", "c1", "c2"}, {"a1", "a2", "b1"}), MakeMembers());
  EXPECT_THAT(ListNames(members.value()), UnorderedElementsAre("b2", "c1", "c2", "a3", "b3", "d1"));
}

TEST(PlacementTest, RebuildPutsAtMostTwoCopiesInAZone) {
  EXPECT_FALSE(ReplaceDownMembers(MakeCandidates({"b2", "b3", "b4", "c1", "c2", "c3"}, {"a1", "a2", "b1"}),
                                  MakeMembers())
                   .ok());
}

}  // namespace
}  // namespace tusker::controller
