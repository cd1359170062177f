// The archiver of node A, with the archive on that node's disk.
#include <absl/strings/match.h>
#include <gtest/gtest.h>

#include "archive/objects.h"
#include "archive/restore_point.h"
#include "archive/volume_index.h"
#include "common/check.h"
#include "page/operation.h"
#include "page/redo.h"
#include "storage_protocol/admin.h"
#include "storage_protocol/archiving.h"
#include "tests/simulation/report.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

constexpr int64_t kMonthUs = int64_t{30} * 24 * 3600 * kSecond / kMicrosecond;

class ArchiverScript {
 public:
  explicit ArchiverScript(uint64_t seed, const ClusterOptions& options = MakeOptions())
      : cluster_(Cluster::Start(seed, options)),
        node_(cluster_.GetNode('A')),
        writer_(OpenPlainWriter(cluster_, cluster_.MakeWriterOptions(1))) {}

  static ClusterOptions MakeOptions() {
    ClusterOptions options = MakeSmallClusterOptions();
    options.node.retention.max_bytes = kMiB;
    options.node.retention.waits_for_holds = true;
    options.node.scrub_bytes_per_second = 64 * kKiB;  // An image then ends between two polls.
    return options;
  }

  void StepClockOfNode() {
    StartArchiving();
    for (size_t image_count = 2; image_count <= 3; ++image_count) {
      node_.process->ShiftWallClock(kMonthUs);
      CommitAndWaitForImages(image_count);
    }
    SyncArchive();
    if (!HasFirstLog()) FailRun("the node's clock alone expired the log");
    node_.process->ShiftWallClock(kMonthUs);
    writer_.process.ShiftWallClock(3 * kMonthUs);
    CommitTransaction();
    cluster_.GetScheduler().RunFor(8 * kSecond);
    SyncArchive();
    if (!HasFirstLog()) FailRun("the log expired without a current task");
    AssignTask();
    cluster_.GetScheduler().RunFor(kSecond);
    SyncArchive();
    if (HasFirstLog()) FailRun("the log did not expire by both clocks");
  }

  void ReplaceCopyBeforeImageIsPublished() {
    StartArchiving();
    node_.process->ShiftWallClock(kMonthUs);
    CommitPages(cluster_, writer_, 100, 8, 'a');
    cluster_.RequireProgress("the pages are written",
                             [&] { return !ListObjects<archive::PagesObject>().empty(); });
    const uint64_t abandoned_nonce = ListObjects<archive::PagesObject>().front().nonce;
    cluster_.GetScheduler().RunFor(50 * kMillisecond);  // The next poll, in a second, would publish them.
    CallNode(storage::DeleteVolumeRequest{kVolumeId});
    cluster_.GetNetwork().ResetConnections(writer_.host, node_.host);
    CommitAndWaitForImages(2);
    if (std::ranges::count(ListObjects<archive::ImageObject>(), abandoned_nonce,
                           &archive::ImageObject::nonce) != 0)
      FailRun("an image joins the pages of the deleted copy with the log of the new one");
  }

  void LoadInBulk(bool is_archived) {
    if (is_archived) StartArchiving();
    CommitPages(cluster_, writer_, 100, 3500, 'a', 8000);
    if (const int64_t count = GetRarePathCount("archive_fell_behind"); (count > 0) != is_archived)
      FailRun("the archive fell behind {} times", count);
    if (is_archived && GetRarePathCount("log_throttled") == 0) FailRun("the log was not throttled");
  }

  // Without a task, the archive makes no progress, as during its outage or that of the archiving node.
  void HoldUnarchivedLog(bool has_room) {
    StartArchiving();
    CallNode(storage::AssignArchiveTasksRequest{.archive_path = "/archive", .holds = {{kVolumeId}}});
    for (int round = 0; round < 6; ++round) {
      CommitPages(cluster_, writer_, 100, 100, 'a', 4000);
      cluster_.GetScheduler().RunFor(560 * kSecond);
    }
    if (GetNodeCounter(node_, "retained_log_bytes") < 2 * kMiB) FailRun("the held log was removed");
    cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      const auto status = channels.Call(node_.member.address, storage::NodeStatusRequest(), kSecond).value();
      if (status.disk_free_bytes < node_.disk.GetSpace("/").value().free_bytes + kMiB / 2)
        FailRun("the held log does not count as free space");
    });
    if (!has_room) {
      node_.disk.SetCapacity(node_.disk.MeasureUsedBytes() * 9 / 8);
    } else {
      StartArchiving();
      SyncArchive();
      if (!ListObjects<archive::GapMarker>().empty()) FailRun("the archive has a gap");
    }
    cluster_.RequireProgress("the log is released",
                             [&] { return GetNodeCounter(node_, "retained_log_bytes") <= kMiB; });
  }

  // The peers have dropped the first log, so the node is rebuilt from pages.
  void RebuildBesideHeldLog(bool has_room) {
    HoldLogAndDeleteCopy();
    if (!has_room) node_.disk.SetCapacity(node_.disk.MeasureUsedBytes() + 6 * kMiB);
    cluster_.GetNetwork().ResetConnections(writer_.host, node_.host);
    CommitPages(cluster_, writer_, 1, 1, 'z');
    cluster_.RequireCatchUp(writer_, node_);
    const auto byte_count = GetNodeCounter(node_, "retained_log_bytes");
    if (GetRarePathCount("pages_fetched_from_peer") == 0 || (byte_count > 4 * kMiB) != has_room ||
        (GetRarePathCount("held_log_fetched") > 0) != has_room)
      FailRun("the node retains {} bytes of log after {} fetches", byte_count,
              GetRarePathCount("held_log_fetched"));
  }

  // The volume with the held log is rebuilt first, before the node knows the size of the other one.
  void RebuildTwoVolumesBesideHeldLog(bool has_room) {
    Writer& neighbor = OpenNeighbor();
    CommitPages(cluster_, neighbor, 1, 750, kIncompressible, 8000);
    HoldLogAndDeleteCopy();
    cluster_.GetNetwork().SetBlocked(neighbor.host, node_.host, true);
    CallNode(storage::DeleteVolumeRequest{neighbor.options.volume_id});
    cluster_.GetScheduler().RunFor(kSecond);
    node_.disk.SetCapacity(node_.disk.MeasureUsedBytes() + (has_room ? 28 : 12) * kMiB);
    for (Writer* writer : {&writer_, &neighbor}) {
      cluster_.GetNetwork().SetBlocked(writer->host, node_.host, false);
      cluster_.GetNetwork().ResetConnections(writer->host, node_.host);
      CommitPages(cluster_, *writer, 1, 1, 'z');
      cluster_.RequireCatchUp(*writer, node_);
      const auto byte_count = GetNodeCounter(node_, "retained_log_bytes");
      if ((byte_count > 7 * kMiB) != (has_room || writer == &writer_))
        FailRun("the node retains {} bytes of log after volume {}", byte_count, writer->options.volume_id);
    }
  }

  void KeepSmallHeldLogOnAFullDisk() {
    Writer& neighbor = OpenNeighbor();
    CallNode(storage::AssignArchiveTasksRequest{.holds = {{kVolumeId}}});
    CommitPages(cluster_, writer_, 1, 20, 'a');
    cluster_.GetScheduler().RunFor(kSecond);
    const int64_t byte_count = node_.disk.MeasureUsedBytes("/retained/1-");
    node_.disk.SetFull(true);
    CommitPages(cluster_, neighbor, 1, 200, 'b');
    cluster_.GetScheduler().RunFor(2 * kSecond);
    if (byte_count == 0 || GetRarePathCount("simulator.write_refused") == 0)
      FailRun("no log was held, or no write was refused");
    if (node_.disk.MeasureUsedBytes("/retained/1-") != byte_count) FailRun("the held log was removed");
  }

  // The disks of the nodes `names` fill one after the other, and refuse another volume's pages for 4 s.
  void FillDisksBesideHeldLog(std::string_view names, int64_t interval_ns) {
    Writer& neighbor = OpenNeighbor();
    StartArchiving();
    HoldLog("ABCDEF", {{kVolumeId}});
    CommitPages(cluster_, writer_, 100, 100, 'a', 8000);
    cluster_.GetScheduler().RunFor(kSecond);
    for (const char name : names) {
      cluster_.GetNode(name).disk.SetFull(true);
      AppendPages(neighbor, 1, 20, 'b');
      cluster_.GetScheduler().RunFor(interval_ns);
    }
    cluster_.GetScheduler().RunFor(4 * kSecond);
    const size_t holder_count = std::ranges::count_if(cluster_.GetNodes(), [](const Node& node) {
      return node.disk.MeasureUsedBytes("/retained/1-") > 512 * kKiB;
    });
    if (names.size() <= 3 ? holder_count != 6 - names.size() : holder_count < 3)
      FailRun("{} nodes keep the log after {} disks were full", holder_count, names.size());
    for (Node& node : cluster_.GetNodes()) node.disk.SetFull(false);
    CommitPages(cluster_, neighbor, 1, 1, 'c');
    ResumeArchivingWithoutGap();
  }

  // The last commits are checkpointed before the disks fill, or else while they are full.
  void FillAllDisksAfterCommits(bool is_checkpoint_refused) {
    StartArchiving();
    HoldLog("ABCDEF", {{kVolumeId}});
    CommitPages(cluster_, writer_, 100, 20, 'a', 8000);
    cluster_.GetScheduler().RunFor(kSecond);
    CommitPages(cluster_, writer_, 100, 4, 'b');
    cluster_.GetScheduler().RunFor(is_checkpoint_refused ? 50 * kMillisecond : kSecond);
    for (Node& node : cluster_.GetNodes()) node.disk.SetFull(true);
    cluster_.GetScheduler().RunFor(2 * kSecond);
    for (Node& node : cluster_.GetNodes()) node.disk.SetFull(false);
    ResumeArchivingWithoutGap();
  }

  // The disks have no room for holds, and the outage outlasts the expiry of retained log. A neighbor's
  // unarchived log exceeds the guaranteed share.
  void KeepSmallLogOnNearlyFullDisks() {
    Writer& neighbor = OpenNeighbor();
    StartArchiving();
    HoldLog("ABCDEF", {{kVolumeId}, {neighbor.options.volume_id}});
    CommitPages(cluster_, writer_, 100, 8, 'a');
    CommitPages(cluster_, neighbor, 1, 600, 'b', 8000);
    cluster_.GetScheduler().RunFor(kSecond);
    for (Node& node : cluster_.GetNodes()) node.disk.SetCapacity(node.disk.MeasureUsedBytes() * 9 / 8);
    CommitPages(cluster_, neighbor, 1, 20, 'c', 4000);
    cluster_.RequireProgress("the neighbor's log is released",
                             [&] { return GetNodeCounter(node_, "retained_log_bytes") <= kMiB; });
    for (Node& node : cluster_.GetNodes()) node.disk.SetCapacity(node.disk.MeasureUsedBytes() * 9 / 8);
    cluster_.GetScheduler().RunFor(560 * kSecond);
    for (Node& node : cluster_.GetNodes()) node.disk.SetCapacity(kGiB);
    ResumeArchivingWithoutGap();
  }

  // The peers hold the log only from the start of the loan on, so that the full disk itself removes none.
  void RefuseCheckpointsDuringLoan() {
    Writer& neighbor = OpenNeighbor();
    HoldLog("BCDEF", {});
    HoldLog("A", {{kVolumeId}});
    CommitPages(cluster_, writer_, 1, 20, 'a', 4000);
    CommitPages(cluster_, neighbor, 1, 200, kIncompressible, 8000);
    cluster_.GetScheduler().RunFor(kSecond);
    node_.disk.SetFull(true);
    CommitPages(cluster_, neighbor, 1, 200, '\0', 1);
    cluster_.RequireProgress("the reserve is lent",
                             [] { return GetRarePathCount("freed_pages_fetched") > 0; });
    node_.disk.SetFull(false);
    node_.disk.SetCapacity(node_.disk.MeasureUsedBytes() * 6 / 5);
    cluster_.GetScheduler().RunFor(100 * kMillisecond);
    HoldLog("BCDEF", {{kVolumeId}});
    const int64_t earlier_count = GetRarePathCount("checkpoint_postponed");
    CommitPages(cluster_, writer_, 1, 1, 'b');
    cluster_.GetScheduler().RunFor(2 * kSecond);
    if (GetRarePathCount("checkpoint_postponed") == earlier_count) FailRun("the loan refused no checkpoint");
    if (node_.disk.MeasureUsedBytes("/retained/1-") == 0) FailRun("the held log was removed");
  }

  // The node restarts with less log than its limit, and exceeds that before a controller repeats the hold.
  void RestartWithoutController(bool has_room) {
    CommitPages(cluster_, writer_, 1, 1, 'a');
    CrashNodes(cluster_, "A");
    StartNodes(cluster_, "A");
    cluster_.GetScheduler().RunFor(kSecond);
    for (int round = 0; round < 6; ++round) {
      CommitPages(cluster_, writer_, 100, 100, 'a', 4000);
      cluster_.GetScheduler().RunFor(kSecond);
    }
    if (GetNodeCounter(node_, "retained_log_bytes") < 2 * kMiB) FailRun("the log was removed");
    if (has_room) {
      CallNode(storage::AssignArchiveTasksRequest{});
    } else {
      node_.disk.SetCapacity(node_.disk.MeasureUsedBytes() * 9 / 8);
      CommitPages(cluster_, writer_, 100, 20, 'b', 4000);
    }
    cluster_.GetScheduler().RunFor(5 * kSecond);
    if (const auto byte_count = GetNodeCounter(node_, "retained_log_bytes"); byte_count >= 2 * kMiB)
      FailRun("{} bytes of log remain", byte_count);
  }

  // Each restart of the node is with `key_id` as its current key.
  void ReplaceKeyOfIdleVolume(uint32_t key_id) {
    StartArchiving();
    SyncArchive();
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      CrashNodes(cluster_, "A");
      StartNodes(cluster_, "A");
      AssignTask();
      if (GetNodeCounter(node_, "archives_with_old_key") != 1) FailRun("an unlisted archive is not counted");
      cluster_.RequireProgress("the archive needs no old key",
                               [&] { return GetNodeCounter(node_, "archives_with_old_key") == 0; });
      cluster_.GetScheduler().RunFor(30 * kSecond);
      if (const size_t image_count = ListObjects<archive::ImageObject>().size(); image_count != 2)
        FailRun("the archive has {} images instead of 2", image_count);
    }
    cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool&) {
      const archive::ObjectStore store =
          archive::OpenVolumeStore(archive::OpenBackend(node_.disk, {"/archive"}), kVolumeId);
      const auto point = archive::FindRestorePoint(store, archive::kLatestTimeUs, std::nullopt).value();
      if (point.end_lsn != point.image.start.lsn) FailRun("a restore needs log under the old key");
      const auto manifest = store.ReadStruct<archive::Manifest>(point.image.FormatName()).value();
      if (manifest.object_names.empty()) FailRun("the image has no pages");
      for (const std::string& name : manifest.object_names) {
        const std::string error = store.ReadObject(name).status().ToString();
        if (!absl::StrContains(error, fmt::format("is encrypted with key {},", key_id)))
          FailRun("{} is not under key {}: {}", name, key_id, error);
      }
    });
  }

  // The node's boots have the new key, the old one and the new one again, like three archivers in a rotation.
  void WriteLogUnderOldKeyAfterNewImage(const DataKeys& new_key) {
    StartArchiving();
    SyncArchive();
    CrashNodes(cluster_, "A");
    StartNodes(cluster_, "A");
    if (GetNodeCounter(node_, "archives_with_old_key") == 0)
      FailRun("a node without tasks reports no old key");
    const page::Lsn lsn = CommitPages(cluster_, writer_, 1, 1, 'd');
    cluster_.RequireCatchUp(writer_, node_);
    AssignTask();
    cluster_.RequireProgress("an image is started",
                             [&] { return !ListObjects<archive::PagesObject>().empty(); });
    SyncArchive();
    CrashNodes(cluster_, "A");
    // The old key's image is not published.
    cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool&) {
      for (const auto& image : ListObjects<archive::ImageObject>()) {
        if (image.start.lsn != 0) TUSKER_CHECK(OpenStore({}).RemoveObject(image.FormatName()).ok());
      }
    });
    StartNodes(cluster_, "A");
    AssignTask();
    cluster_.RequireProgress("the archive needs no old key",
                             [&] { return GetNodeCounter(node_, "archives_with_old_key") == 0; });
    cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool&) {
      const archive::ObjectStore store = OpenStore(new_key);
      const archive::VolumeIndex index = archive::VolumeIndex::Load(store).value();
      const archive::ImageObject image = index.FindBaseImage().value();
      if (index.GetEnd().lsn < lsn) FailRun("the archive lacks LSN {}", lsn);
      auto names = store.ReadStruct<archive::Manifest>(image.FormatName()).value().object_names;
      for (const archive::LogObject& log : index.ListLogFrom(image.start)) names.push_back(log.FormatName());
      for (const std::string& name : names) {
        if (const auto contents = store.ReadObject(name); !contents.ok())
          ReportViolation("a restore needs the old key: {}", contents.status().ToString());
      }
    });
  }

 private:
  Writer& OpenNeighbor() {
    volume::QuorumVolumeOptions options = cluster_.MakeWriterOptions(1);
    options.volume_id = kVolumeId + 1;
    cluster_.CreateVolume(options.volume_id);
    return OpenPlainWriter(cluster_, options);
  }

  // Also ends the nodes' archive tasks.
  void HoldLog(std::string_view names, const std::vector<storage::LogHold>& holds) {
    for (const char name : names) CallNode(storage::AssignArchiveTasksRequest{.holds = holds}, name);
  }

  // Leaves the peers with 8 MB of held log, and none before it.
  void HoldLogAndDeleteCopy() {
    HoldLog("ABCDEF", {});
    const page::Lsn archived_lsn = CommitPages(cluster_, writer_, 100, 250, 'a', 8000);
    cluster_.GetScheduler().RunFor(560 * kSecond);
    HoldLog("ABCDEF", {{kVolumeId, archived_lsn}});
    for (char fill = 'b'; fill < 'f'; ++fill) CommitPages(cluster_, writer_, 100, 250, fill, 8000);
    cluster_.GetScheduler().RunFor(30 * kSecond);
    CallNode(storage::DeleteVolumeRequest{kVolumeId});
    cluster_.GetScheduler().RunFor(5 * kSecond);
  }

  archive::ObjectStore OpenStore(const DataKeys& keys) {
    return archive::OpenVolumeStore(archive::OpenBackend(node_.disk, {"/archive"}), kVolumeId, keys);
  }

  template <typename Request>
  void CallNode(const Request& request, char name = 'A') {
    cluster_.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      TUSKER_CHECK(channels.Call(cluster_.GetNode(name).member.address, request, kSecond).ok());
    });
  }

  template <typename Object>
  std::vector<Object> ListObjects() const {
    std::vector<Object> objects;
    for (const auto& [path, content] : node_.disk.TakeSnapshot()) {
      if (const auto object = Object::ParseName(path.substr(path.rfind('/') + 1))) objects.push_back(*object);
    }
    return objects;
  }

  bool HasFirstLog() const {
    return std::ranges::any_of(ListObjects<archive::LogObject>(),
                               [](const auto& log) { return log.start.lsn == 0; });
  }

  // ListObjects sees a removal only once it is durable, which the next log object makes it.
  void SyncArchive() {
    const page::Lsn lsn = CommitPages(cluster_, writer_, 1, 1, 'c');
    cluster_.RequireProgress("the log is archived", [&] { return HasLogThrough(lsn); });
  }

  void ResumeArchivingWithoutGap() {
    AssignTask();
    const page::Lsn lsn = CommitPages(cluster_, writer_, 1, 1, 'c');
    cluster_.RequireProgress("the log is archived", [&] {
      if (!ListObjects<archive::GapMarker>().empty()) FailRun("the archive has a gap");
      return HasLogThrough(lsn);
    });
  }

  bool HasLogThrough(page::Lsn lsn) const {
    return std::ranges::any_of(ListObjects<archive::LogObject>(),
                               [&](const auto& log) { return log.end.lsn >= lsn; });
  }

  void AssignTask() {
    CallNode(
        storage::AssignArchiveTasksRequest{"/archive", {{kVolumeId, writer_.process.GetWallTimeUs(), 3600}}});
  }

  void StartArchiving() {
    AssignTask();
    CommitAndWaitForImages(1);
    if (!HasFirstLog()) FailRun("the first log was not archived");
  }

  // Writes the writer's time as a commit record does.
  void CommitTransaction() {
    constexpr page::PageId kStatusPageId = 7;
    const page::Lsn page_lsn = CommitPages(cluster_, writer_, kStatusPageId, 1, 'a');
    std::string time;
    Append<int64_t>(time, writer_.process.GetWallTimeUs());
    char body[64];
    char* end = page::EncodeOperation(body, page::Operation::Write(page::kPageHeaderBytes, time));
    end = page::EncodeOperation(end, page::Operation::Write(100, "x"));
    std::string redo;
    page::AppendRecord(redo, {kStatusPageId, page_lsn, {body, end}});
    cluster_.GetScheduler().RunOnFiber(writer_.process, [&] { writer_.volume->Append(redo); });
    CommitPages(cluster_, writer_, 1, 1, 'b');
  }

  void CommitAndWaitForImages(size_t image_count) {
    CommitTransaction();
    cluster_.RequireProgress("an image is published",
                             [&] { return ListObjects<archive::ImageObject>().size() >= image_count; });
    cluster_.GetScheduler().RunFor(200 * kMillisecond);
    AssignTask();  // Expired objects are removed after it.
    cluster_.GetScheduler().RunFor(200 * kMillisecond);
  }

  Cluster& cluster_;
  Node& node_;
  Writer& writer_;
};

TEST(ArchiverTest, TheClockOfOneNodeExpiresNoObject) {
  EXPECT_EQ(FindFailure(2, [](uint64_t seed) { ArchiverScript(seed).StepClockOfNode(); }), "");
}

TEST(ArchiverTest, AReplacedCopyAbandonsItsImage) {
  EXPECT_EQ(FindFailure(2, [](uint64_t seed) { ArchiverScript(seed).ReplaceCopyBeforeImageIsPublished(); }),
            "");
}

TEST(ArchiverTest, UnarchivedLogIsHeldWhileTheDiskHasRoom) {
  EXPECT_EQ(FindFailure(
                2, [](uint64_t seed) { ArchiverScript(seed).HoldUnarchivedLog(/*has_room=*/seed % 2 == 0); }),
            "");
}

TEST(ArchiverTest, ARebuiltCopyFetchesTheHeldLogOnlyIfItsPagesFitToo) {
  const auto body = [](uint64_t seed) {
    ArchiverScript(seed).RebuildBesideHeldLog(/*has_room=*/seed % 2 == 0);
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(ArchiverTest, HeldLogIsRemovedOnlyIfThePagesOfAnotherVolumeNeedItsSpace) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = ArchiverScript::MakeOptions();
    options.node.retention.max_bytes = 64 * kMiB;
    ArchiverScript(seed, options).RebuildTwoVolumesBesideHeldLog(/*has_room=*/seed % 2 == 0);
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(ArchiverTest, AFullDiskKeepsHeldLogThatIsTooSmallToMakeRoom) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = ArchiverScript::MakeOptions();
    options.node.retention.file_bytes = 256 * kKiB;
    ArchiverScript(seed, options).KeepSmallHeldLogOnAFullDisk();
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(ArchiverTest, AFullDiskRemovesHeldLogOnlyIfThreePeersKeepIt) {
  const auto body = [](std::string_view names, int64_t interval_ns, uint64_t seed) {
    ClusterOptions options = ArchiverScript::MakeOptions();
    options.node.retention.max_bytes = 64 * kMiB;
    ArchiverScript(seed, options).FillDisksBesideHeldLog(names, interval_ns);
  };
  EXPECT_EQ(FindFailure(2, std::bind_front(body, "AB", 0)), "");
  EXPECT_EQ(FindFailure(2, std::bind_front(body, "ABCDEF", 0)), "");
  EXPECT_EQ(FindFailure(2, std::bind_front(body, "ABCDEF", kSecond)), "");
}

TEST(ArchiverTest, FullDisksKeepUnarchivedLog) {
  const auto body = [](bool is_checkpoint_refused, uint64_t seed) {
    ArchiverScript(seed).FillAllDisksAfterCommits(is_checkpoint_refused);
  };
  EXPECT_EQ(FindFailure(1, std::bind_front(body, /*is_checkpoint_refused=*/false)), "");
  EXPECT_EQ(FindFailure(2, std::bind_front(body, /*is_checkpoint_refused=*/true)), "");
}

TEST(ArchiverTest, ASmallUnarchivedLogDoesNotExpireOnNearlyFullDisks) {
  EXPECT_EQ(FindFailure(2, [](uint64_t seed) { ArchiverScript(seed).KeepSmallLogOnNearlyFullDisks(); }), "");
}

TEST(ArchiverTest, CheckpointsThatALoanRefusesRemoveNoHeldLog) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = ArchiverScript::MakeOptions();
    options.node.retention.max_bytes = 64 * kMiB;
    options.node.reserve_bytes = 256 * kKiB;
    options.node.repair_bytes_per_second = 256 * kKiB;  // The loan then lasts for 6 s.
    ArchiverScript(seed, options).RefuseCheckpointsDuringLoan();
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(ArchiverTest, ARestartedNodeHoldsItsLogUntilAControllerCallsOrTheDiskFills) {
  const auto body = [](uint64_t seed) {
    ArchiverScript(seed).RestartWithoutController(/*has_room=*/seed % 2 == 0);
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(ArchiverTest, AnIdleVolumeGetsOneFullImageUnderANewKey) {
  const auto body = [](uint64_t seed) {
    const std::string old_key(64, 'a');
    const DataKeys both_keys = DataKeys::Parse(std::string(64, 'b') + "\n" + old_key).value();
    ClusterOptions options = ArchiverScript::MakeOptions();
    options.data_keys_by_boot = {seed % 2 == 0 ? DataKeys() : DataKeys::Parse(old_key).value(), both_keys};
    ArchiverScript(seed, options).ReplaceKeyOfIdleVolume(both_keys.GetCurrentId());
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(ArchiverTest, LogUnderAnOldKeyAfterTheNewestImageCausesAnotherImage) {
  const auto body = [](uint64_t seed) {
    const std::string old_key(64, 'a');
    const std::string new_key(64, 'b');
    const DataKeys new_keys = DataKeys::Parse(new_key + "\n" + old_key).value();
    ClusterOptions options = ArchiverScript::MakeOptions();
    options.data_keys_by_boot = {new_keys, DataKeys::Parse(old_key + "\n" + new_key).value(), new_keys};
    ArchiverScript(seed, options).WriteLogUnderOldKeyAfterNewImage(DataKeys::Parse(new_key).value());
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

TEST(ArchiverTest, ABulkLoadIsSlowedOnlyIfItOutrunsTheArchive) {
  const auto body = [](uint64_t seed) {
    ClusterOptions options = ArchiverScript::MakeOptions();
    options.node.journal = {.segment_bytes = 4 * kMiB};
    options.node.SetRedoMemory(384 * kMiB);
    options.node.catch_up_log_bytes_per_second = 8 * kMiB;
    options.writer.send_window_bytes = 4 * kMiB;
    options.writer.log_buffer_limit_bytes = 32 * kMiB;
    options.writer.log_chunk_bytes = options.writer.max_unsent_bytes = 64 * kKiB;
    options.network.window_bytes = kMiB;
    ArchiverScript(seed, options).LoadInBulk(/*is_archived=*/seed % 2 == 0);
  };
  EXPECT_EQ(FindFailure(2, body), "");
}

}  // namespace
}  // namespace tusker::simulation
