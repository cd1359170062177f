#include "volume/replica/replica_page_reader.h"

#include <algorithm>

#include "common/check.h"
#include "common/fault_injection.h"

namespace tusker::volume {
namespace {

constexpr size_t kMaxQueuedRedoBytes = 4 * page::kPageBytes;  // For each read.
// The replica measures no round trips. This one routes its reads to its own zone first.
constexpr int64_t kAssumedCrossZoneRoundTripNs = kMillisecond;

}  // namespace

ReplicaPageReader::ReplicaPageReader(const io::Environment& environment, const QuorumVolumeOptions& options,
                                     BulkReader& bulk_reader, const LogPosition& position,
                                     page::Lsn applied_lsn)
    : options_(options),
      bulk_reader_(bulk_reader),
      identity_{position.history.back().epoch, position.lineage_id},
      applied_lsn_(applied_lsn),
      unroutable_reads_(environment, options, position.history.back().epoch, position.lineage_id, nullptr),
      reader_(environment, options, position.history.back().epoch, position.lineage_id, unroutable_reads_) {}

ReplicaPageReader::~ReplicaPageReader() {
  while (!reads_.empty())
    FinishRead(reads_.begin(), absl::UnavailableError("the replica has lost its writer"));
  reader_.Close();
  unroutable_reads_.Close();
}

void ReplicaPageReader::SetNodes(const LogPosition& position) {
  const std::vector<storage::Member>& nodes = position.nodes;
  slice_targets_ = MakeSliceTargets(position.slices, slice_targets_);
  std::erase_if(targets_, [&](const auto& target) { return std::ranges::count(nodes, target->member) == 0; });
  for (const storage::Member& node : nodes) {
    if (std::ranges::count(targets_, node, &ReadTarget::member) > 0) continue;
    ReadTarget& target = *targets_.emplace_back(std::make_shared<ReadTarget>(node));
    target.is_trusted = true;
    target.received_lsn = UINT64_MAX;  // A node that is behind refuses the read.
    target.min_round_trip_ns = node.zone == options_.local_zone ? 0 : kAssumedCrossZoneRoundTripNs;
  }
  reader_.SetTargets(targets_);
}

ReplicaPageReader::Reads::key_type ReplicaPageReader::AddRead(page::PageId page_id,
                                                              Volume::ReadCallback callback) {
  const Reads::key_type key(page_id, ++read_count_);
  reads_[key].callback = std::move(callback);
  return key;
}

page::Lsn ReplicaPageReader::GetMinLsn() const {
  return IsMutationEnabled("replica_reads_old_page") ? 0 : applied_lsn_;
}

void ReplicaPageReader::ReadPage(page::PageId page_id, Volume::ReadCallback callback) {
  StartSingleRead(AddRead(page_id, std::move(callback)));
}

void ReplicaPageReader::StartSingleRead(const Reads::key_type& key) {
  const auto handle_reply = [this, key](const absl::StatusOr<std::string_view>& reply) {
    if (reply.ok()) return HandleImage(key, std::string(*reply));
    if (const auto entry = reads_.find(key); entry != reads_.end()) FinishRead(entry, reply.status());
  };
  reader_.GetReader().Submit({key.first, GetMinLsn(), handle_reply});
}

void ReplicaPageReader::ReadPagesInBulk(std::vector<Volume::PageRead> reads) {
  for (Volume::PageRead& read : reads) {
    auto finish =
        lifetime_.Guard([this, key = AddRead(read.page_id, std::move(read.callback))](std::string image) {
          image.empty() ? StartSingleRead(key) : HandleImage(key, std::move(image));
        });
    read.min_lsn = GetMinLsn();
    read.callback = [&loop = reader_.GetLoop(),
                     finish = std::move(finish)](const absl::StatusOr<std::string_view>& reply) mutable {
      loop.Post([finish = std::move(finish), image = std::string(reply.value_or(""))]() mutable {
        finish(std::move(image));
      });
    };
  }
  bulk_reader_.ReadPages(identity_, std::move(reads));
}

void ReplicaPageReader::RecordRedo(std::string_view redo, page::Lsn end_lsn) {
  if (reads_.empty() || IsMutationEnabled("drop_redo_during_read")) return;
  page::RedoReader reader(redo);
  for (page::RedoRecord record; reader.ReadRecord(record);) {
    for (auto next = reads_.lower_bound({record.page_id, 0});
         next != reads_.end() && next->first.first == record.page_id;) {
      const auto entry = next++;
      Read& read = entry->second;
      if (read.image.empty()) {
        read.records.push_back({record.previous_lsn, end_lsn, std::string(record.body)});
        read.record_bytes += record.body.size();
        if (read.record_bytes > kMaxQueuedRedoBytes)
          FinishRead(entry, absl::UnavailableError("the page changes faster than it can be read"));
      } else if (end_lsn > page::GetPageLsn(read.image.data())) {
        TUSKER_CHECK(page::ApplyRedo(read.image.data(), record, end_lsn) == page::ApplyResult::kApplied);
      }
    }
  }
}

void ReplicaPageReader::HandleImage(const Reads::key_type& key, std::string received_image) {
  const auto entry = reads_.find(key);
  if (entry == reads_.end()) return;
  std::string& image = entry->second.image = std::move(received_image);
  for (const QueuedRecord& record : std::exchange(entry->second.records, {})) {
    if (record.lsn <= page::GetPageLsn(image.data())) continue;
    CountRarePath("replica_page_was_behind");
    TUSKER_CHECK(page::ApplyRedo(image.data(), {key.first, record.previous_lsn, record.body}, record.lsn) ==
                 page::ApplyResult::kApplied);
  }
  if (page::GetPageLsn(image.data()) <= applied_lsn_ || IsMutationEnabled("publish_future_page"))
    return FinishRead(entry, absl::OkStatus());
  CountRarePath("replica_page_was_ahead");
}

void ReplicaPageReader::SetAppliedLsn(page::Lsn lsn) {
  applied_lsn_ = lsn;
  for (auto next = reads_.begin(); next != reads_.end();) {
    const auto entry = next++;
    const std::string& image = entry->second.image;
    if (!image.empty() && page::GetPageLsn(image.data()) <= lsn) FinishRead(entry, absl::OkStatus());
  }
}

void ReplicaPageReader::FinishRead(Reads::iterator entry, const absl::Status& status) {
  Read read = std::move(reads_.extract(entry).mapped());
  read.callback(status.ok() ? absl::StatusOr<std::string_view>(read.image) : status);
}

}  // namespace tusker::volume
