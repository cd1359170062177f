// PageService's answer to a request for many pages.
#include "common/fault_injection.h"
#include "common/status.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "storage/pages/page_service.h"
#include "storage_protocol/page_piece.h"

namespace tusker::storage {
namespace {

constexpr size_t kMaxConcurrentBuilds = 8;

bool IsLoneImage(std::string_view pieces) {
  ByteReader reader(pieces);
  return ReadPiece(reader).is_image && reader.IsValid() && reader.IsAtEnd();
}

}  // namespace

absl::StatusOr<std::vector<std::string>> PageService::ServePageBatch(const Epoch& epoch,
                                                                     std::span<const page::PageId> page_ids,
                                                                     Lsn tail_lsn,
                                                                     std::span<const SharedBytes> tail,
                                                                     DiskReadScheduler schedule_read) {
  TUSKER_RETURN_IF_ERROR(StartServing(epoch, page_ids.size()));
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  // The order is that of BuildPage: the index, the replacements, and then the store.
  index_.IndexThrough(tail_lsn);
  std::vector<RedoIndex::Snapshot> snapshots;
  for (const page::PageId page_id : page_ids) snapshots.push_back(index_.TakeSnapshot(page_id));
  std::vector<bool> has_replacement(page_ids.size());
  for (size_t index = 0; index < page_ids.size() && damaged_pages_.GetMemoryBytes() > 0; ++index)
    has_replacement[index] = damaged_pages_.GetState(page_ids[index]).replacement != nullptr;
  std::vector<std::optional<StoredPage>> stored_pages = store_->ReadStoredPages(page_ids, schedule_read);
  const std::vector<std::vector<LoggedRecord>> tail_records = FindTailRecords(page_ids, tail_lsn, tail);

  std::vector<std::string> pieces(page_ids.size());
  const auto encode_page = [&](size_t index, Block& image) {
    if (!ApplyRecords(image.bytes, tail_records[index])) return false;
    AppendImagePiece(pieces[index], image, Compression::kFast);
    return true;
  };
  std::vector<size_t> unbuilt_indexes;
  for (size_t index = 0; index < page_ids.size(); ++index, io::YieldIfNeeded()) {
    std::optional<StoredPage>& stored = stored_pages[index];
    if (!stored.has_value() || has_replacement[index]) {
      unbuilt_indexes.push_back(index);
      continue;
    }
    const std::vector<LoggedRecord> records = snapshots[index].CollectRecordsAfter(stored->lsn);
    const bool has_pending_redo = !records.empty() || !tail_records[index].empty();
    if (IsLoneImage(stored->pieces) &&
        (!has_pending_redo || IsMutationEnabled("send_outdated_stored_image"))) {
      CountRarePath("page_sent_as_stored");
      pieces[index] = std::move(stored->pieces);
      continue;
    }
    Block image{};
    if (!ApplyPieces(stored->pieces, page_ids[index], image) || page::GetPageLsn(image.bytes) < stored->lsn ||
        !ApplyRecords(image.bytes, records) || !encode_page(index, image))
      unbuilt_indexes.push_back(index);
  }
  // The path of single reads handles new, blank, unconverted and damaged pages.
  io::ForEachConcurrently(unbuilt_indexes.size(), kMaxConcurrentBuilds, [&](size_t position) {
    const size_t index = unbuilt_indexes[position];
    absl::StatusOr<BlockPointer> base;
    schedule_read(page::kPageBytes,
                  [&] { base = BuildPage(page_ids[index], tail_lsn, CachePolicy::kNoFill); });
    if (!base.ok()) return;
    if (Block image = **base; !encode_page(index, image)) ReportDamage(page_ids[index]).IgnoreError();
  });
  // A deletion drops the index without storing it.
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  // After a change of epoch, the pages may include commits that the reader must not see.
  if (!IsReader(epoch)) return MakeCannotServeError();
  context_.counters.batch_page_count += page_ids.size();
  return pieces;
}

}  // namespace tusker::storage
