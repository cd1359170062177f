// Plays the controller's Seeder for a branch of volume kVolumeId, and is the oracle of its pages. The log
// members are A to F. A sliced source has its slices on A, C and E, and on G, H and I.
#pragma once

#include <map>

#include "storage_protocol/seeding.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {

inline constexpr storage::VolumeId kBranchId = kVolumeId + 1;

ClusterOptions MakeBranchOptions();

// Writes to a few pages in several stripes, and keeps every version of them.
class VersionedPages {
 public:
  static constexpr size_t kPageCount = 12;
  static page::PageId GetPageId(size_t index) { return 1 + index + index % 4 * storage::kPagesPerStripe; }

  // Appends one mini-transaction that changes two pages. Call it on a fiber of `writer`.
  page::Lsn AppendChange(Generator& generator, Writer& writer, size_t byte_count);
  void DropVersionsAfter(page::Lsn lsn);
  // Reports a violation unless `image` is the page's version at `lsn`.
  void VerifyPage(size_t index, page::Lsn lsn, std::string image, std::string_view origin) const;

 private:
  using Versions = std::map<page::Lsn, std::string>;

  std::vector<Versions> versions_{kPageCount, Versions{{0, std::string(page::kPageBytes, '\0')}}};
};

class BranchScript {
 public:
  BranchScript(uint64_t seed, bool is_sliced, const ClusterOptions& options = MakeBranchOptions());

  void WriteSource(size_t write_count) { Write(*source, source_pages_, write_count); }
  void WriteBranch(size_t write_count) { Write(*branch_, branch_pages_, write_count); }
  // Replaces the source's writer, and forgets the changes that the opening has not adopted.
  void ReopenSource(const volume::QuorumVolumeOptions& options);

  // From the history on node F.
  void ChooseStartLsn();
  // Returns true if each of `names` has reached `stage`, or has failed and left `node_names`.
  bool PollSeeding(std::string_view names, storage::SeedStage stage);
  // Also chooses the end LSN.
  void LinkFiles();
  void CompleteSeeding();
  void CreateBranch();
  // True if the nodes that are left have four copies of the log and of each slice.
  bool HasQuorums() const;

  // Of `volume_id` on the node `name`, which must equal the source's at the end LSN.
  void VerifySeededPages(char name, storage::VolumeId volume_id = kBranchId);
  void OpenBranch();
  void PurgeSource() { PurgeVolume(kVolumeId, source); }
  void PurgeBranch() { PurgeVolume(kBranchId, branch_); }
  void VerifySource() { VerifyVolume(*source, source_pages_); }
  void VerifyBranch() { VerifyVolume(*branch_, branch_pages_); }
  // Requires that the branch outlives its source, and that no run file outlives both.
  void VerifyBranchWithoutSource();
  void RequireNoRunFiles();

  Cluster& cluster;
  const std::vector<storage::Member> members = cluster.GetMembers("ABCDEF");
  Writer* source = &OpenPlainWriter(cluster, cluster.MakeWriterOptions(1));
  storage::SeedVolumeRequest request{
      {kBranchId, "branch", members},
      {.volume_id = kVolumeId, .redo_version = page::kRedoVersion, .members = members, .is_branch = true}};
  std::string node_names = "ABCDEF";  // Of the nodes whose seeding has not failed.
  std::string failures;
  size_t write_bytes = 3000;

 private:
  void SliceSource();
  void Write(Writer& writer, VersionedPages& pages, size_t write_count);
  void VerifyVolume(Writer& writer, const VersionedPages& pages);
  void PurgeVolume(storage::VolumeId volume_id, Writer* writer);

  VersionedPages source_pages_;
  VersionedPages branch_pages_;
  Writer* branch_ = nullptr;
  std::map<std::string, storage::SeedProgress> progress_by_node_;
};

}  // namespace tusker::simulation
