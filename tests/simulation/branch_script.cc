#include "tests/simulation/branch_script.h"

#include "common/check.h"
#include "page/operation.h"
#include "page/redo.h"
#include "tests/simulation/report.h"
#include "tests/simulation/slice_controller.h"

namespace tusker::simulation {

using storage::SeedStage;

ClusterOptions MakeBranchOptions() {
  ClusterOptions options = MakeSmallClusterOptions();
  options.node.retention.max_bytes = kMiB;
  options.node.runs.reclaim_step_bytes = 4 * kKiB;
  return options;
}

page::Lsn VersionedPages::AppendChange(Generator& generator, Writer& writer, size_t byte_count) {
  const size_t first_index = generator.DrawIndex(kPageCount - 1);
  std::string redo;
  for (const size_t index : {first_index, first_index + 1}) {
    const page::Lsn previous_lsn = versions_[index].rbegin()->first;
    const bool initializes_page = previous_lsn == 0 || generator.DrawOneIn(16);
    std::string bytes(byte_count, '\0');
    for (char& byte : bytes) byte = static_cast<char>(generator.GenerateUint64());
    const size_t offset =
        page::kPageHeaderBytes + generator.DrawIndex(page::kPageBytes - page::kPageHeaderBytes - byte_count);
    page::AppendWriteRecord(redo, GetPageId(index), initializes_page ? 0 : previous_lsn, offset, bytes,
                            initializes_page);
  }
  const page::Lsn lsn = writer.volume->Append(redo);
  page::RedoReader reader(redo);
  for (const size_t index : {first_index, first_index + 1}) {
    std::string image = versions_[index].rbegin()->second;
    page::RedoRecord record;
    TUSKER_CHECK(reader.ReadRecord(record));
    TUSKER_CHECK(page::ApplyRedo(image.data(), record, lsn) == page::ApplyResult::kApplied);
    versions_[index][lsn] = std::move(image);
  }
  writer.volume->RequestFlush(lsn);
  return lsn;
}

void VersionedPages::DropVersionsAfter(page::Lsn lsn) {
  for (Versions& versions : versions_) versions.erase(versions.upper_bound(lsn), versions.end());
}

void VersionedPages::VerifyPage(size_t index, page::Lsn lsn, std::string image,
                                std::string_view origin) const {
  const auto& [expected_lsn, expected_image] = *std::prev(versions_[index].upper_bound(lsn));
  image.resize(page::kPageBytes);
  Store<uint32_t>(image.data() + page::kChecksumOffset, 0);
  if (image != expected_image) {
    ReportViolation("wrong page: page {} from {} has LSN {}, and differs from its version of LSN {}",
                    GetPageId(index), origin, page::GetPageLsn(image.data()), expected_lsn);
  }
}

BranchScript::BranchScript(uint64_t seed, bool is_sliced, const ClusterOptions& options)
    : cluster(Cluster::Start(seed, options)) {
  WriteSource(2 * VersionedPages::kPageCount);
  if (is_sliced) SliceSource();
}

void BranchScript::SliceSource() {
  for (const int zone : {0, 1, 2}) node_names += cluster.AddNode(fmt::format("zone-{}", zone)).member.name;
  SliceController& controller =
      *new SliceController(cluster, cluster.GetGenerator().DrawUniform(2, 4), "ACEGHI");
  controller.AllowChanges();
  cluster.RequireProgress("the slices serve", [&] { return controller.IsSettled(); });
  controller.AllowChanges(0);
  request.origin.slice_map = controller.GetStatus().map;
}

void BranchScript::Write(Writer& writer, VersionedPages& pages, size_t write_count) {
  for (; write_count > 0; --write_count) {
    page::Lsn lsn = 0;
    cluster.GetScheduler().RunOnFiber(
        writer.process, [&] { lsn = pages.AppendChange(cluster.GetGenerator(), writer, write_bytes); });
    cluster.RequireProgress("a change commits", [&] { return writer.volume->GetCommitPoint() >= lsn; });
  }
}

void BranchScript::ReopenSource(const volume::QuorumVolumeOptions& options) {
  cluster.CrashWriter(*source);
  source = &OpenPlainWriter(cluster, options);
  source_pages_.DropVersionsAfter(source->volume->GetOpeningLsn());
}

void BranchScript::ChooseStartLsn() {
  request.origin.start_lsn = source->volume->GetCommitPoint();
  cluster.RequireProgress("node F has the source's log", [&] {
    const std::optional<storage::VolumeStatus> status = Cluster::GetStatus(cluster.GetNode('F'));
    return status.has_value() && status->flushed_lsn >= request.origin.start_lsn;
  });
  cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
    const storage::CopyState state =
        channels.Call(members.back().address, storage::InspectRequest{kVolumeId}, kSecond).value();
    request.origin.lineage_id = state.identity.lineage_id;
    request.origin.history = state.log.history;
  });
}

bool BranchScript::PollSeeding(std::string_view names, SeedStage stage) {
  bool has_reached_stage = true;
  cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
    for (const storage::Member& node : cluster.GetMembers(names)) {
      if (node_names.find(node.name) == std::string::npos) continue;
      const auto progress = channels.Call(node.address, request, kSecond);
      if (progress.ok()) {
        progress_by_node_[node.name] = *progress;
        has_reached_stage = has_reached_stage && progress->stage >= stage;
      } else if (absl::IsAborted(progress.status()) || cluster.GetNode(node).server == nullptr) {
        failures += fmt::format("; {}: {}", node.name, progress.status().ToString());
        std::erase(node_names, node.name[0]);
        progress_by_node_.erase(node.name);
      } else {
        has_reached_stage = false;
        channels.GetChannel(node.address)->Close();
      }
    }
  });
  return has_reached_stage;
}

void BranchScript::LinkFiles() {
  cluster.RequireProgress("the files are linked",
                          [&] { return PollSeeding(node_names, SeedStage::kApplyingLog); });
  request.end_lsn = request.origin.start_lsn;
  for (const auto& [name, progress] : progress_by_node_)
    request.end_lsn = std::max(*request.end_lsn, progress.min_end_lsn);
}

void BranchScript::CompleteSeeding() {
  cluster.RequireProgress("the seeding completes",
                          [&] { return PollSeeding(node_names, SeedStage::kComplete); });
}

void BranchScript::CreateBranch() {
  ChooseStartLsn();
  LinkFiles();
  CompleteSeeding();
  if (!failures.empty()) FailRun("the seeding failed{}", failures);
}

bool BranchScript::HasQuorums() const {
  std::vector<std::pair<std::string, uint64_t>> slice_masks;
  slice_masks.reserve(progress_by_node_.size());
  for (const auto& [name, progress] : progress_by_node_) slice_masks.emplace_back(name, progress.slice_mask);
  return storage::HasSeedingQuorums(members, request.origin, slice_masks);
}

void BranchScript::VerifySeededPages(char name, storage::VolumeId volume_id) {
  constexpr int kMaxAttemptCount = 40;
  for (size_t index = 0; index < VersionedPages::kPageCount; ++index) {
    const page::PageId page_id = VersionedPages::GetPageId(index);
    const storage::FetchPagesRequest fetch{storage::MakeReaderCredentials(volume_id, {}), *request.end_lsn,
                                           page_id, 0, page_id + 1};
    absl::StatusOr<storage::FetchPagesReply> reply;
    for (int attempt_count = 0; !reply.ok(); ++attempt_count) {
      if (attempt_count == kMaxAttemptCount)
        ReportViolation("lost page: node {} lacks page {} of volume {}: {}", name, page_id, volume_id,
                        reply.status().ToString());
      if (attempt_count > 0) cluster.GetScheduler().RunFor(50 * kMillisecond);
      cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
        const std::string& address = cluster.GetNode(name).member.address;
        reply = channels.Call(address, fetch, kSecond);
        if (absl::IsDeadlineExceeded(reply.status())) channels.GetChannel(address)->Close();
      });
    }
    source_pages_.VerifyPage(index, *request.end_lsn, reply->images, fmt::format("node {}", name));
  }
}

void BranchScript::OpenBranch() {
  // A writer would repair what is missing.
  for (const char name : node_names) {
    if (name <= 'F' && cluster.GetNode(name).server != nullptr) VerifySeededPages(name);
  }
  branch_pages_ = source_pages_;
  branch_pages_.DropVersionsAfter(*request.end_lsn);
  volume::QuorumVolumeOptions options = cluster.MakeWriterOptions(1);
  options.volume_id = kBranchId;
  // No disk is rolled back, and every node may have restarted.
  options.max_rollback_nodes = 0;
  branch_ = &OpenPlainWriter(cluster, options);
}

void BranchScript::VerifyVolume(Writer& writer, const VersionedPages& pages) {
  const page::Lsn lsn = writer.volume->GetCommitPoint();
  for (size_t index = 0; index < VersionedPages::kPageCount; ++index) {
    std::optional<absl::StatusOr<std::string>> image;
    cluster.GetScheduler().RunOnFiber(writer.process, [&] {
      writer.volume->ReadPage(
          VersionedPages::GetPageId(index), lsn, [&](const absl::StatusOr<std::string_view>& bytes) {
            image = bytes.ok() ? absl::StatusOr<std::string>(std::string(*bytes)) : bytes.status();
          });
    });
    cluster.RequireProgress("a page is read", [&] { return image.has_value(); });
    if (!image->ok()) ReportViolation("lost page: {}", image->status().ToString());
    pages.VerifyPage(index, lsn, **image, fmt::format("volume {}", writer.options.volume_id));
  }
  cluster.VerifyCopies(writer, members);
}

void BranchScript::PurgeVolume(storage::VolumeId volume_id, Writer* writer) {
  if (writer != nullptr) cluster.CrashWriter(*writer);
  const auto call_nodes = [&](const auto& deletion) {
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      for (const Node& node : cluster.GetNodes()) {
        channels.GetChannel(node.member.address)->Close();  // The node may have lost power.
        if (const auto reply = channels.Call(node.member.address, deletion, kProgressTimeoutNs); !reply.ok())
          FailRun("node {} does not delete volume {}: {}", node.member.name, volume_id,
                  reply.status().ToString());
      }
    });
  };
  call_nodes(storage::DeleteVolumeRequest{volume_id});
  cluster.GetScheduler().RunFor(cluster.GetOptions().node.peer_timeout_ns);  // For the last polls.
  call_nodes(storage::DeleteSlicesRequest{volume_id});
}

void BranchScript::VerifyBranchWithoutSource() {
  PurgeSource();
  OpenBranch();
  WriteBranch(VersionedPages::kPageCount);
  VerifyBranch();
  PurgeBranch();
  RequireNoRunFiles();
}

void BranchScript::RequireNoRunFiles() {
  cluster.RequireProgress("all run files are removed", [&] {
    return std::ranges::all_of(cluster.GetNodes(),
                               [](const Node& node) { return node.disk.MeasureUsedBytes(".run") == 0; });
  });
}

}  // namespace tusker::simulation
