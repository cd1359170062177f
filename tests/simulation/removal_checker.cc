#include "tests/simulation/removal_checker.h"

#include "storage/format/data_directory.h"
#include "storage/slices/slice_record.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

std::string_view GetFileName(std::string_view path) { return path.substr(path.rfind('/') + 1); }

bool ListsFile(const storage::StoreRoot& root, std::string_view name) {
  return root.runs != nullptr && std::ranges::any_of(root.runs->ListFiles(), [&](const auto& file) {
           return storage::GetRunFileName(file.owner_id, file.number) == name;
         });
}

}  // namespace

void RemovalChecker::operator()(const std::string& path) {
  // Damage can hide the latest root.
  if (disk_.MayHaveDamage() || !(path.ends_with(".segment") || path.ends_with(".run"))) return;
  ReplayNewBatches();
  path.ends_with(".run") ? CheckRunFile(path) : CheckJournalSegment(path);
}

void RemovalChecker::ReplayNewBatches() {
  const std::string identity_path = data_directory_ + "/identity";
  const SimulatedDisk::Content& identity = *disk_.ListDurableFiles(identity_path).at(identity_path);
  const uint64_t salt = storage::DecodeIdentityFile(identity.ReadBytes(0, identity.size_bytes)).value().salt;
  std::map<uint64_t, std::pair<storage::BatchHeader, std::string>> batches;
  for (const auto& [path, content] : disk_.ListDurableFiles(storage::GetJournalDirectory(data_directory_))) {
    for (uint64_t offset = 0; offset < content->size_bytes; offset += storage::kBatchAlignment) {
      const auto header =
          storage::ParseBatchHeader(content->ReadBytes(offset, sizeof(storage::BatchHeader)), salt);
      if (!header.has_value() || header->number <= last_header_.number) continue;
      const std::string bytes = content->ReadBytes(offset, storage::GetBatchBytes(header->payload_bytes));
      const std::optional<storage::Batch> batch = storage::ParseBatch(bytes, 0, salt, 0);
      if (!batch.has_value()) continue;
      batches[header->number] = {*header, std::string(batch->payload)};
      uint64_t& last_number = last_batch_numbers_[std::string(path)];
      last_number = std::max(last_number, header->number);
    }
  }
  if (batches.empty()) return;
  const storage::BatchHeader last_header = batches.rbegin()->second.first;
  // The batches in between are gone, and may have deleted a volume.
  if (last_header.first_live_number > last_header_.number + 1) volumes_.clear();
  last_header_ = last_header;
  batches.erase(batches.begin(), batches.lower_bound(last_header_.first_live_number));
  for (const auto& [number, batch] : batches) {
    std::string buffer;
    const auto& [header, payload] = batch;
    storage::ReplayBatch({header, keys_.OpenEnvelope(header.key_id, number, payload, buffer).value()},
                         volumes_);
  }
}

void RemovalChecker::CheckJournalSegment(const std::string& path) const {
  const auto position = last_batch_numbers_.find(path);
  if (position != last_batch_numbers_.end() && position->second >= last_header_.first_live_number)
    ReportViolation("{} is removed, but its batch {} is live", path, position->second);
}

void RemovalChecker::CheckRunFile(const std::string& path) const {
  const std::string_view name = GetFileName(path);
  for (const auto& [volume_id, volume] : volumes_) {
    if (volume.record.has_value() && ListsFile(volume.record->root, name) &&
        GetRarePathCount("files_deleted_before_record") == 0)
      ReportViolation("{} is removed, but the durable root of volume {} lists it", path, volume_id);
  }
  for (const auto& [record_path, content] :
       disk_.ListDurableFiles(storage::GetSlicesDirectory(data_directory_))) {
    const auto id = storage::SliceId::ParseFileName(GetFileName(record_path));
    if (!id.has_value() || id->GetStoreId() != storage::ParseRunFileVolume(name)) continue;
    const auto record = storage::DecodeSliceRecord(*id, content->ReadBytes(0, content->size_bytes));
    if (record.ok() && ListsFile(record->root, name))
      ReportViolation("{} is removed, but the durable root in {} lists it", path, record_path);
  }
}

}  // namespace tusker::simulation
