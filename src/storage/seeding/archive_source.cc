#include "storage/seeding/archive_source.h"

#include <fmt/core.h>

#include "archive/monitored_backend.h"
#include "archive/volume_index.h"
#include "io/parallel.h"
#include "storage/copy/peer_fetch.h"

namespace tusker::storage {
namespace {

constexpr size_t kConcurrentLeafCount = 4;  // Each takes up to 16 MiB.
// Log objects are read in concurrent batches within these limits, because most are small and S3's latency is
// high.
constexpr size_t kMaxBatchObjectCount = 32;
constexpr uint64_t kMaxBatchBytes = 40 * kMiB;

class ArchiveSource final : public SeedSource {
 public:
  ArchiveSource(NodeContext& context, SeedOrigin origin)
      : context_(context),
        origin_(std::move(origin)),
        store_(archive::OpenVolumeStore(
            std::make_shared<archive::MonitoredBackend>(
                archive::OpenBackend(context.environment.disk, {origin_.archive_path, origin_.s3}),
                archive::kRestoreOutageTimeoutNs),
            origin_.volume_id, context.options.data_keys)) {}

  absl::Status ReadPages(ImageSink sink) override {
    TUSKER_ASSIGN_OR_RETURN(const std::vector<Names> leaves, CallWorker([&] { return ListLeaves(); }));
    absl::Status status;
    io::ForEachConcurrently(leaves.size(), kConcurrentLeafCount, [&](size_t index) {
      if (!status.ok()) return;
      const auto images = CallWorker([&] { return ReadLeaf(leaves[index]); });
      status.Update(images.ok() ? sink(*images) : images.status());
    });
    return status;
  }

  absl::StatusOr<std::string> ReadLog(Lsn start_lsn) override {
    if (start_lsn >= origin_.archive_end_lsn) return "";
    return CallWorker([&] { return ReadLogObject(start_lsn); });
  }

 private:
  using Names = std::vector<std::string>;

  template <typename Read>
  std::invoke_result_t<Read> CallWorker(Read read) {
    return context_.background_workers.Call(read);
  }

  absl::StatusOr<std::vector<Names>> ListLeaves() const {
    TUSKER_ASSIGN_OR_RETURN(const auto manifest, store_.ReadStruct<archive::Manifest>(origin_.image_name));
    std::vector<Names> leaves;
    for (const std::string& name : manifest.object_names) {
      const auto object = archive::PagesObject::ParseName(name);
      if (!object.has_value() || object->leaf_index >= kPageIdLimit / kMapFanout)
        return store_.MakeDamageError(origin_.image_name);
      leaves.resize(std::max<size_t>(leaves.size(), object->leaf_index + 1));
      leaves[object->leaf_index].push_back(name);
    }
    return leaves;
  }

  // Marks a damaged object, because no scrub follows the loss of its database.
  absl::StatusOr<FetchPagesReply> ReadPagesObject(const std::string& name) const {
    absl::StatusOr<FetchPagesReply> contents = store_.ReadStruct<FetchPagesReply>(name);
    if (!absl::IsDataLoss(contents.status())) return contents;
    if (const auto verification = store_.VerifyObject(name);
        !verification.ok() || !verification->is_damaged ||
        !store_.WriteObject(archive::DamageMarker{name}.FormatName(), "").ok())
      return contents;
    return absl::DataLossError(GetStatusMessage(contents.status()) +
                               "; the next restore uses an earlier image, if one reaches that time");
  }

  absl::StatusOr<std::vector<PageImage>> ReadLeaf(const Names& names) const {
    std::vector<PageImage> newest_images(kMapFanout);
    for (const std::string& name : names) {
      TUSKER_ASSIGN_OR_RETURN(const FetchPagesReply contents, ReadPagesObject(name));
      auto images = VerifyImages({}, contents, origin_.lineage_id);
      if (!images.has_value()) return store_.MakeDamageError(name);
      for (PageImage& image : *images) std::swap(newest_images[image.page_id % kMapFanout], image);
    }
    std::erase_if(newest_images, [](const PageImage& image) { return image.block == nullptr; });
    return newest_images;
  }

  // Reads the first of `logs`, and those of its successors that fit the limits.
  void ReadBatch(std::span<const archive::LogObject> logs) {
    size_t count = 1;
    while (count < std::min(logs.size(), kMaxBatchObjectCount) &&
           logs[count].start.lsn < origin_.archive_end_lsn &&
           logs[count].end.lsn - logs[0].start.lsn <= kMaxBatchBytes)
      ++count;
    batch_frames_.clear();
    io::ForEachConcurrently(count, count, [&](size_t index) {
      batch_frames_.emplace(logs[index].start.lsn, store_.ReadObject(logs[index].FormatName()));
    });
  }

  absl::StatusOr<std::string> ReadLogObject(Lsn start_lsn) {
    if (const auto image = archive::ImageObject::ParseName(origin_.image_name);
        image.has_value() && logs_.empty()) {
      TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index, archive::VolumeIndex::Load(store_));
      const bool is_sufficient = index.FindLogEnd(image->start).lsn >= origin_.archive_end_lsn;
      logs_ = is_sufficient ? index.ListLogFrom(image->start)
                            : index.IncludeSuspectObjects().ListLogFrom(image->start);
    }
    const auto matches = std::ranges::equal_range(
        logs_, start_lsn, {}, [](const archive::LogObject& log) { return log.start.lsn; });
    if (matches.empty())
      return absl::DataLossError(fmt::format("the archive's log object at LSN {} is missing", start_lsn));
    const archive::LogObject& log = matches.front();
    if (!batch_frames_.contains(start_lsn)) ReadBatch({matches.begin(), logs_.end()});
    TUSKER_ASSIGN_OR_RETURN(std::string frame,
                            absl::StatusOr(std::move(batch_frames_.extract(start_lsn).mapped())));
    if (frame.size() != log.end.lsn - start_lsn || !IsWellFormedFrame(start_lsn, frame))
      return store_.MakeDamageError(log.FormatName());
    return frame;
  }

  NodeContext& context_;
  const SeedOrigin origin_;
  const archive::ObjectStore store_;
  std::vector<archive::LogObject> logs_;
  std::map<Lsn, absl::StatusOr<std::string>> batch_frames_;  // By start LSN.
};

}  // namespace

std::unique_ptr<SeedSource> MakeArchiveSource(NodeContext& context, SeedOrigin origin) {
  return std::make_unique<ArchiveSource>(context, std::move(origin));
}

}  // namespace tusker::storage
