#include "volume/read/batch_reader.h"

#include <algorithm>
#include <mutex>

#include "common/fault_injection.h"
#include "storage_protocol/page_batch.h"

namespace tusker::volume {
namespace {

// About one disk read of 128 KiB.
constexpr size_t kPagesPerBatch = 32;
static_assert(kPagesPerBatch <= storage::kMaxBatchPageCount);
constexpr int kMaxAttemptCount = 2;
// A node gets at most this share of the pages in flight while another one has room.
constexpr int64_t kLinkShareDivisor = 4;
constexpr int64_t kHedgeLatencyFactor = 4;
// Of min_hedge_delay_ns. A batch may have to wait behind single reads.
constexpr int64_t kMinHedgeDelayFactor = 10;

bool CanServe(const ReadTarget& target, const Volume::PageRead& read) {
  return target.HasPage(read.page_id) && target.is_trusted && target.received_lsn >= read.min_lsn;
}

}  // namespace

BatchReader::BatchReader(const io::Environment& environment, const QuorumVolumeOptions& options,
                         BulkWindow& window, const ReadFallback& fallback)
    : loop_(environment.loop),
      options_(options),
      window_(window),
      fallback_(fallback),
      connections_(environment, options, storage::kPageBatchPeerVersion) {}

void BatchReader::SetTargets(ReadTargets targets) {
  loop_.Post(lifetime_.Guard([this, targets = std::move(targets)] { connections_.SetTargets(targets); }));
}

void BatchReader::Submit(const ReaderIdentity& identity, std::vector<Volume::PageRead> reads) {
  std::unique_lock lock(lock_);
  if (is_closed_) {
    lock.unlock();
    for (Volume::PageRead& read : reads) fallback_(std::move(read));
    return;
  }
  submissions_.emplace_back(identity, std::move(reads));
  const bool is_first = submissions_.size() == 1;
  lock.unlock();
  if (is_first) loop_.Post(lifetime_.Guard([this] { TakeSubmissions(); }));
}

void BatchReader::TakeSubmissions() {
  std::unique_lock lock(lock_);
  auto submissions = std::exchange(submissions_, {});
  lock.unlock();
  for (auto& [identity, page_reads] : submissions) {
    Reads reads;
    for (Volume::PageRead& read : page_reads) reads.push_back(std::make_shared<Read>(Read{std::move(read)}));
    std::ranges::stable_sort(reads, {}, [](const auto& read) { return read->page_id; });
    SendReads(identity, reads, nullptr);
  }
}

void BatchReader::SendReads(const ReaderIdentity& identity, const Reads& reads, const ReadLink* failed_link) {
  std::vector<Batch> open_batches;  // At most one for each link.
  auto batch = open_batches.end();
  for (const std::shared_ptr<Read>& read : reads) {
    if (read->callback == nullptr) continue;
    if (read->attempt_count++ == kMaxAttemptCount) {
      FallBack(*read);
      continue;
    }
    // Neighbors stay together, since they share disk reads.
    if (batch == open_batches.end() || !CanServe(*batch->link->target, *read) ||
        batch->reads.back()->page_id / storage::kPagesPerStripe != read->page_id / storage::kPagesPerStripe) {
      std::shared_ptr<ReadLink> link = ChooseLink(*read, failed_link);
      if (link == nullptr) {
        FallBack(*read);
        continue;
      }
      batch = std::ranges::find(open_batches, link, &Batch::link);
      if (batch == open_batches.end()) batch = open_batches.insert(batch, {identity, std::move(link)});
    }
    batch->reads.push_back(read);
    ++batch->link->read_in_flight_count;
    if (batch->reads.size() < kPagesPerBatch) continue;
    SendBatch(std::move(*batch));
    open_batches.erase(batch);
    batch = open_batches.end();
  }
  for (Batch& open_batch : open_batches) SendBatch(std::move(open_batch));
}

// The order of preference is that of single reads, whose nodes keep the page's partition folded. A slow
// node fills its share, and so gets fewer pages.
std::shared_ptr<ReadLink> BatchReader::ChooseLink(const Read& read, const ReadLink* failed_link) const {
  const int64_t now_ns = GetNowNs();
  int64_t in_flight_count = 0;
  for (const std::shared_ptr<ReadLink>& link : connections_.GetLinks())
    in_flight_count += link->read_in_flight_count;
  const int64_t share = std::max<int64_t>(kPagesPerBatch, in_flight_count / kLinkShareDivisor);
  std::shared_ptr<ReadLink> best_link;
  std::tuple<bool, int64_t, bool, uint64_t> best_rank;
  for (const std::shared_ptr<ReadLink>& link : connections_.GetLinks()) {
    const ReadTarget& target = *link->target;
    if (link.get() == failed_link || !CanServe(target, read) || link->GetReadChannel() == nullptr) continue;
    const std::tuple rank(link->late_batch_count == 0 && now_ns >= link->refusal_end_ns,
                          -(link->read_in_flight_count / share), target.member.zone == options_.local_zone,
                          target.GetRoutingRank(read.page_id));
    if (best_link == nullptr || rank > best_rank) {
      best_link = link;
      best_rank = rank;
    }
  }
  return best_link;
}

void BatchReader::SendBatch(Batch new_batch) {
  const auto batch = batches_.insert(batches_.end(), std::move(new_batch));
  storage::GetPageBatchRequest request{options_.volume_id, batch->identity.epoch};
  for (const std::shared_ptr<Read>& read : batch->reads) {
    request.page_ids.push_back(read->page_id);
    request.min_lsn = std::max(request.min_lsn, read->min_lsn);
  }
  if (IsMutationEnabled("batch_takes_first_lsn")) request.min_lsn = batch->reads.front()->min_lsn;
  batch->ticket = window_.StartBatch(std::ssize(batch->reads), GetNowNs());
  const int64_t hedge_delay_ns =
      window_.GetLatencyNs() == 0
          ? options_.stall_threshold_ns
          : std::min(options_.stall_threshold_ns, std::max(kMinHedgeDelayFactor * options_.min_hedge_delay_ns,
                                                           kHedgeLatencyFactor * window_.GetLatencyNs()));
  batch->hedge_timer = loop_.RunAfter(hedge_delay_ns, lifetime_.Guard([this, batch] { HedgeBatch(*batch); }));
  batch->link->GetReadChannel()->StartCall(
      storage::GetPageBatchRequest::kType, Encode(request), options_.node_timeout_ns,
      lifetime_.Guard([this, batch](absl::StatusOr<std::string_view> reply) { FinishBatch(batch, reply); }));
}

void BatchReader::HedgeBatch(Batch& batch) {
  if (IsMutationEnabled("never_hedge_batches")) return;
  CountRarePath("page_batch_hedged");
  batch.is_hedged = true;
  ++batch.link->late_batch_count;
  SendReads(batch.identity, batch.reads, batch.link.get());
}

void BatchReader::FinishBatch(Batches::iterator position, const absl::StatusOr<std::string_view>& reply) {
  const Batch batch = std::move(*position);
  batches_.erase(position);
  loop_.CancelTimer(batch.hedge_timer);
  ReadLink& link = *batch.link;
  link.read_in_flight_count -= static_cast<int>(batch.reads.size());
  link.late_batch_count -= batch.is_hedged ? 1 : 0;
  if (absl::IsDeadlineExceeded(reply.status())) link.Disconnect();
  const size_t supplied_count = reply.ok() ? DeliverPages(batch, *reply) : 0;
  window_.FinishBatch(batch.ticket, supplied_count > 0, GetNowNs());
  if (supplied_count == batch.reads.size()) return;
  CountRarePath("page_batch_refused");
  // Otherwise a node that refuses at once would always have room.
  if (supplied_count == 0) link.refusal_end_ns = GetNowNs() + options_.monitor_interval_ns;
  if (!batch.is_hedged) SendReads(batch.identity, batch.reads, &link);
}

size_t BatchReader::DeliverPages(const Batch& batch, std::string_view payload) {
  const auto reply = Decode<storage::GetPageBatchReply>(payload);
  if (!reply.has_value() || reply->pages.size() != batch.reads.size()) return 0;
  const ReaderIdentity& identity = batch.identity;
  size_t supplied_count = 0;
  alignas(64) char image[page::kPageBytes];
  for (size_t index = 0; index < batch.reads.size(); ++index) {
    Read& read = *batch.reads[index];
    const storage::CompressedPage& page = reply->pages[index];
    if (read.callback == nullptr) {
      supplied_count += page.piece.empty() ? 0 : 1;
    } else if (storage::DecodeCompressedPage(page, identity.lineage_id, read.page_id, image) &&
               (identity.commit_point == nullptr || page::GetPageLsn(image) <= *identity.commit_point)) {
      ++supplied_count;
      std::exchange(read.callback, nullptr)(std::string_view(image, sizeof image));
    }
  }
  return supplied_count;
}

void BatchReader::FallBack(Read& read) {
  CountRarePath("bulk_read_fell_back");
  fallback_({read.page_id, read.min_lsn, std::exchange(read.callback, nullptr)});
}

void BatchReader::Close() {
  lifetime_.End();
  connections_.SetTargets({});
  {
    const std::lock_guard lock(lock_);
    is_closed_ = true;
  }
  TakeSubmissions();
  for (const Batch& batch : std::exchange(batches_, {})) {
    loop_.CancelTimer(batch.hedge_timer);
    SendReads(batch.identity, batch.reads, nullptr);
  }
}

}  // namespace tusker::volume
