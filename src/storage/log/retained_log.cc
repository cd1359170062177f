#include "storage/log/retained_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "storage/format/read_confirmation.h"

namespace tusker::storage {
namespace {

constexpr size_t kConcurrentOpenCount = 16;
constexpr size_t kMaxChunksPerRead = 16;  // Each is padded.
constexpr int64_t kRereadDelayNs = 100 * kMillisecond;

// Removes the part of `frames` before `lsn`, and returns their new start.
Lsn TrimFrames(std::vector<SharedBytes>& frames, Lsn start_lsn, Lsn lsn) {
  for (SharedBytes& frame : frames) {
    const size_t trimmed_bytes = std::min<size_t>(frame.view.size(), lsn - start_lsn);
    frame.view.remove_prefix(trimmed_bytes);
    start_lsn += trimmed_bytes;
  }
  return start_lsn;
}

std::string GetLogFilePath(const std::string& directory, VolumeId volume_id, Lsn start_lsn) {
  return fmt::format("{}/{}-{:020}.log", directory, volume_id, start_lsn);
}

}  // namespace

std::optional<Lsn> RetentionResources::FindArchivedLsn(VolumeId volume_id) const {
  for (const auto* lsns : {&archived_lsns, &idle_archived_lsns}) {
    if (const auto hold = lsns->find(volume_id); hold != lsns->end()) return hold->second;
  }
  return io::GetMonotonicNs() < startup_hold_deadline_ns ? std::optional<Lsn>(0) : std::nullopt;
}

absl::StatusOr<LogFilesByVolume> ListLogFiles(io::Disk& disk, const std::string& directory) {
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListDirectory(directory));
  LogFilesByVolume volumes;
  absl::Status status;
  io::ForEachConcurrently(names.size(), kConcurrentOpenCount, [&](size_t index) {
    const std::vector<std::string> parts = absl::StrSplit(names[index], absl::ByAnyChar("-."));
    VolumeId volume_id = 0;
    LogFileInfo info;
    if (parts.size() != 3 || parts[2] != "log" || !absl::SimpleAtoi(parts[0], &volume_id) ||
        !absl::SimpleAtoi(parts[1], &info.start_lsn)) {
      return;
    }
    const auto file = disk.Open(directory + "/" + names[index], {});
    const absl::StatusOr<uint64_t> size_bytes = file.ok() ? (*file)->GetSize() : file.status();
    status.Update(size_bytes.status());
    info.size_bytes = size_bytes.value_or(0);
    volumes[volume_id].push_back(info);
  });
  TUSKER_RETURN_IF_ERROR(status);
  for (auto& [volume_id, files] : volumes) std::ranges::sort(files, {}, &LogFileInfo::start_lsn);
  return volumes;
}

absl::Status CheckLogFileKeys(const RetentionResources& resources, KeyCheck check_key) {
  TUSKER_ASSIGN_OR_RETURN(const LogFilesByVolume volumes, ListLogFiles(resources.disk, resources.directory));
  std::vector<std::pair<VolumeId, Lsn>> files;
  for (const auto& [volume_id, infos] : volumes) {
    for (const LogFileInfo& info : infos) files.emplace_back(volume_id, info.start_lsn);
  }
  absl::Status status;
  io::ForEachConcurrently(files.size(), kConcurrentOpenCount, [&](size_t index) {
    const auto [volume_id, start_lsn] = files[index];
    const std::string path = GetLogFilePath(resources.directory, volume_id, start_lsn);
    const auto file = resources.disk.Open(path, {.direct = true});
    const io::AlignedBuffer buffer(io::kDirectIoAlignment);
    const size_t read_bytes = file.ok() ? (*file)->Read(0, {buffer.data(), buffer.size()}).value_or(0) : 0;
    const auto header = ParseLogChunkHeader({buffer.data(), read_bytes}, volume_id, start_lsn);
    status.Update(check_key(path, header.has_value() ? std::optional(header->key_id) : std::nullopt));
  });
  return status;
}

void RetainedLog::AdoptFiles(const std::vector<LogFileInfo>& files) {
  for (const LogFileInfo& info : files) {
    files_.push_back({info, io::GetMonotonicNs()});
    AddFileBytes(static_cast<int64_t>(info.size_bytes));
  }
}

std::string RetainedLog::GetPath(Lsn start_lsn) const {
  return GetLogFilePath(resources_.directory, volume_id_, start_lsn);
}

void RetainedLog::AddFileBytes(int64_t byte_count) {
  file_bytes_ += byte_count;
  resources_.file_bytes += byte_count;
}

RetainedLog::Range RetainedLog::GetRange() {
  if (files_.empty() || files_.back().chunks.has_value()) return LoadRange();
  const std::lock_guard lock(mutex_);
  return LoadRange();
}

RetainedLog::Range RetainedLog::LoadRange() {
  if (files_.empty()) return {};
  IndexChunks(files_.back());
  return {files_.front().start_lsn, files_.back().GetEndLsn()};
}

bool RetainedLog::ReadValidBytes(Lsn file_lsn, uint64_t offset, size_t byte_count,
                                 absl::FunctionRef<bool(std::string_view)> parse, bool rereads) const {
  const auto read_bytes = [&] {
    const auto input = resources_.disk.Open(GetPath(file_lsn), {.direct = true});
    if (!input.ok()) return ReadAttempt();
    const io::AlignedBuffer buffer(byte_count);
    const std::string_view bytes(buffer.data(),
                                 (*input)->Read(offset, {buffer.data(), byte_count}).value_or(0));
    return parse(bytes) ? ReadAttempt{.is_intact = true} : ReadAttempt{.content_hash = HashBytes(bytes)};
  };
  if (read_bytes().is_intact) return true;
  if (!rereads) return false;
  // By then the file would have expired anyway.
  const int64_t deadline_ns = resources_.fibers.GetNowNs() + resources_.options.max_age_ns;
  RereadResult result;
  do {
    result = RereadUntilConfirmed(
        read_bytes, [&] { return CanReadIdentity(resources_.disk, resources_.data_directory); });
  } while (result == RereadResult::kInconclusive && resources_.fibers.GetNowNs() < deadline_ns &&
           resources_.fibers.Sleep(kRereadDelayNs));
  return result == RereadResult::kIntact;
}

void RetainedLog::IndexChunks(File& file) {
  if (file.chunks.has_value()) return;
  file.chunks = resources_.workers.Call([&] {
    std::vector<Chunk> chunks;
    Lsn lsn = file.start_lsn;
    for (uint64_t offset = 0; offset < file.size_bytes;) {
      Chunk chunk{.offset = offset};
      const auto parse_header = [&](std::string_view bytes) {
        const auto header = ParseLogChunkHeader(bytes, volume_id_, lsn);
        chunk.header = header.value_or(chunk.header);
        return header.has_value();
      };
      if (!ReadValidBytes(file.start_lsn, offset, io::kDirectIoAlignment, parse_header, /*rereads=*/true))
        break;
      chunks.push_back(chunk);
      offset += chunk.header.GetChunkBytes();
      lsn = chunk.header.GetEndLsn();
    }
    return chunks;
  });
}

absl::StatusOr<std::string> RetainedLog::Read(Lsn start_lsn, size_t max_bytes) {
  // A copy that catches up must not wait for each write and removal. A file that is removed or recycled
  // meanwhile fails the checksums, which include the LSN.
  if (const auto next_file = std::ranges::upper_bound(files_, start_lsn, {}, &File::start_lsn);
      next_file != files_.begin() && std::prev(next_file)->chunks.has_value()) {
    std::optional<std::string> bytes =
        ReadChunks(*std::prev(next_file), start_lsn, max_bytes, /*rereads=*/false);
    if (bytes.has_value() && !is_deleted_) return *std::move(bytes);
  }
  const std::lock_guard lock(mutex_);
  if (LoadRange().Contains(start_lsn)) {
    const auto next_file = std::ranges::upper_bound(files_, start_lsn, {}, &File::start_lsn);
    if (std::optional<std::string> bytes =
            ReadChunks(*std::prev(next_file), start_lsn, max_bytes, /*rereads=*/true))
      return *std::move(bytes);
    if (resources_.fibers.IsStopping()) return absl::CancelledError("the node is stopping");
    CountRarePath("retained_log_unreadable");
    if (required_lsn_.has_value())
      return absl::OutOfRangeError(
          fmt::format("LSN {} of volume {} is unreadable on this node", start_lsn, volume_id_));
    LogWarning("volume {}: dropping the retained log through LSN {}, which is unreadable", volume_id_,
               start_lsn);
    RemoveFiles(next_file - files_.begin());
  }
  return absl::OutOfRangeError(fmt::format("LSN {} of volume {} is not retained", start_lsn, volume_id_));
}

std::optional<std::string> RetainedLog::ReadChunks(File& file, Lsn start_lsn, size_t max_bytes,
                                                   bool rereads) {
  IndexChunks(file);
  const auto first = std::ranges::partition_point(
      *file.chunks, [&](const Chunk& candidate) { return candidate.header.GetEndLsn() <= start_lsn; });
  if (first == file.chunks->end()) return std::nullopt;
  const auto end = std::partition_point(first + 1, file.chunks->end(), [&](const Chunk& candidate) {
    return candidate.header.GetEndLsn() <= start_lsn + max_bytes;
  });
  const std::vector<Chunk> chunks(first, first + std::min<ptrdiff_t>(end - first, kMaxChunksPerRead));
  const Lsn file_lsn = file.start_lsn;
  const uint64_t first_offset = first->offset;
  std::optional<std::string> result;
  const auto parse_chunks = [&](std::string_view bytes) {
    std::string entries;
    std::string buffer;
    for (const auto& [header, offset] : chunks) {
      const auto payload = ParseLogChunk(bytes.substr(std::min<size_t>(bytes.size(), offset - first_offset)),
                                         volume_id_, header.start_lsn, resources_.keys, buffer);
      if (!payload.has_value() || payload->size() != header.payload_bytes) break;
      entries += payload->substr(std::max(start_lsn, header.start_lsn) - header.start_lsn);
    }
    if (entries.empty()) return false;
    result = std::move(entries);
    return true;
  };
  const size_t byte_count = chunks.back().offset + chunks.back().header.GetChunkBytes() - first_offset;
  resources_.workers.Run([&] { ReadValidBytes(file_lsn, first_offset, byte_count, parse_chunks, rereads); });
  return result;
}

absl::Status RetainedLog::Append(Lsn start_lsn, std::vector<SharedBytes> frames) {
  const std::lock_guard lock(mutex_);
  if (is_deleted_) return absl::OkStatus();
  const Range range = LoadRange();
  // The stop may have cut the range short.
  if (resources_.fibers.IsStopping()) return absl::CancelledError("the node is stopping");
  if (std::max(written_start_lsn_, range.first_lsn) <= start_lsn && start_lsn <= range.end_lsn) {
    start_lsn = TrimFrames(frames, start_lsn, range.end_lsn);
  } else {
    TUSKER_RETURN_IF_ERROR(RestartAt(start_lsn));
  }
  if (frames.empty() || frames.back().view.empty()) return absl::OkStatus();

  absl::Status status = WriteChunk(start_lsn, frames);
  if (!status.ok()) written_start_lsn_ = UINT64_MAX;
  // The journal and the pages need the space more.
  while (absl::IsResourceExhausted(status) && !files_.empty() &&
         !(IsGuaranteed() && IsOldestFileUnarchived()) &&
         (!required_lsn_.has_value() || !MayOldestFileExceed(*required_lsn_)))
    RemoveFiles(1);
  return status;
}

// What an earlier boot or a failed attempt wrote may be readable without being durable or whole, so it is
// written again. That also frees the name of the next file.
absl::Status RetainedLog::RestartAt(Lsn start_lsn) {
  TUSKER_RETURN_IF_ERROR(CloseOutput());
  output_offset_.reset();
  for (; !files_.empty() && files_.back().start_lsn >= start_lsn; files_.pop_back())
    RemoveFile(files_.back());
  if (!required_lsn_.has_value()) {
    const Range range = LoadRange();
    if (resources_.fibers.IsStopping()) return absl::CancelledError("the node is stopping");
    if (range.end_lsn < start_lsn) RemoveFiles(files_.size());
  }
  written_start_lsn_ = start_lsn;
  return absl::OkStatus();
}

absl::Status RetainedLog::Replace(Lsn start_lsn, const SharedBytes& entries) {
  const std::lock_guard lock(mutex_);
  if (is_deleted_) return absl::OkStatus();
  TUSKER_RETURN_IF_ERROR(CloseOutput());
  output_offset_.reset();
  written_start_lsn_ = UINT64_MAX;
  TUSKER_RETURN_IF_ERROR(MoveChunksAfter(start_lsn, start_lsn + entries.view.size()));
  return WriteChunkFile(start_lsn, entries);
}

// From the last chunk on, so that no new file hides one that has not been moved yet.
absl::Status RetainedLog::MoveChunksAfter(Lsn start_lsn, Lsn end_lsn) {
  const auto next_file = std::ranges::upper_bound(files_, start_lsn, {}, &File::start_lsn);
  if (next_file == files_.begin()) return absl::OkStatus();
  const Lsn limit_lsn = next_file != files_.end() ? next_file->start_lsn : UINT64_MAX;
  File file = *std::prev(next_file);
  IndexChunks(file);
  for (auto chunk = file.chunks->rbegin();
       chunk != file.chunks->rend() && chunk->header.GetEndLsn() > end_lsn; ++chunk) {
    const Lsn lsn = std::max(end_lsn, chunk->header.start_lsn);
    if (lsn >= limit_lsn) continue;
    if (std::optional<std::string> entries = ReadChunks(file, lsn, 0, /*rereads=*/true))
      TUSKER_RETURN_IF_ERROR(WriteChunkFile(lsn, SharedBytes::Take(*std::move(entries))));
  }
  // The stop may have made intact chunks look damaged.
  return resources_.fibers.IsStopping() ? absl::CancelledError("the node is stopping") : absl::OkStatus();
}

absl::Status RetainedLog::WriteChunkFile(Lsn start_lsn, const SharedBytes& entries) {
  const io::AlignedBuffer bytes = resources_.workers.Call(
      [&] { return EncodeLogChunk(volume_id_, start_lsn, std::span(&entries, 1), resources_.keys); });
  auto position = std::ranges::lower_bound(files_, start_lsn, {}, &File::start_lsn);
  if (position != files_.end() && position->start_lsn == start_lsn) {
    RemoveFile(*position);
    position = files_.erase(position);
  }
  const std::string path = GetPath(start_lsn);
  TUSKER_ASSIGN_OR_RETURN(std::unique_ptr<io::File> output,
                          resources_.disk.Open(path, {.create = true, .exclusive = true, .direct = true}));
  absl::Status status = output->Write(0, {bytes.data(), bytes.size()});
  if (status.ok()) status = SyncNamedFile(*output, path);
  output = nullptr;
  if (!status.ok()) {
    // An incomplete file would hide the chunks of the one before it.
    if (const absl::Status removal = resources_.disk.Remove(path); !absl::IsNotFound(removal))
      removal_status_.Update(removal);
    return status;
  }
  files_.insert(position, {{start_lsn, bytes.size()},
                           io::GetMonotonicNs(),
                           std::vector<Chunk>{{Load<LogChunkHeader>(bytes.data())}}});
  AddFileBytes(std::ssize(bytes));
  return resources_.disk.SyncDirectory(resources_.directory);
}

absl::Status RetainedLog::WriteChunk(Lsn start_lsn, std::span<const SharedBytes> frames) {
  if (!output_offset_.has_value() || std::cmp_greater_equal(*output_offset_, resources_.options.file_bytes))
    TUSKER_RETURN_IF_ERROR(StartFile(start_lsn));
  if (output_ == nullptr) {
    auto output = resources_.disk.Open(GetPath(files_.back().start_lsn), {.direct = true});
    if (absl::IsNotFound(output.status())) {
      // Another program has removed it. A reader finds the gap.
      TUSKER_RETURN_IF_ERROR(StartFile(start_lsn));
    } else {
      TUSKER_ASSIGN_OR_RETURN(output_, std::move(output));
    }
  }
  File& file = files_.back();
  Chunk chunk{.offset = *output_offset_};
  TUSKER_RETURN_IF_ERROR(resources_.workers.Call([&] {
    const io::AlignedBuffer bytes = EncodeLogChunk(volume_id_, start_lsn, frames, resources_.keys);
    chunk.header = Load<LogChunkHeader>(bytes.data());
    return output_->Write(chunk.offset, {bytes.data(), bytes.size()});
  }));
  file.chunks->push_back(chunk);
  file.write_time_ns = io::GetMonotonicNs();
  resources_.written_bytes += chunk.header.GetChunkBytes();
  output_offset_ = chunk.offset + chunk.header.GetChunkBytes();
  if (*output_offset_ > file.size_bytes) {
    AddFileBytes(static_cast<int64_t>(*output_offset_ - file.size_bytes));
    file.size_bytes = *output_offset_;
  }
  return absl::OkStatus();
}

// Freeing and allocating extents stalls the journal's writes, so a volume under steady load overwrites the
// file that would be removed next.
absl::Status RetainedLog::StartFile(Lsn start_lsn) {
  TUSKER_RETURN_IF_ERROR(CloseOutput());
  const RetentionOptions& options = resources_.options;
  // A file ends with the chunk that takes it past `file_bytes`.
  const bool has_room = resources_.file_bytes + 2 * options.file_bytes <= options.max_bytes;
  File file{{start_lsn}, io::GetMonotonicNs(), std::vector<Chunk>()};
  bool is_recycled = false;
  if (files_.size() > 1 && !resources_.old_key_paths.contains(GetPath(files_.front().start_lsn)) &&
      CanRemoveOldestFile(has_room ? options.max_age_ns : 0)) {
    CountRarePath("retained_log_file_recycled");
    const absl::Status status = resources_.disk.Rename(GetPath(files_.front().start_lsn), GetPath(start_lsn));
    if (!absl::IsNotFound(status)) TUSKER_RETURN_IF_ERROR(status);
    is_recycled = status.ok();
    if (is_recycled) file.size_bytes = files_.front().size_bytes;
    AddFileBytes(static_cast<int64_t>(file.size_bytes - files_.front().size_bytes));
    files_.pop_front();
  }
  auto output = resources_.disk.Open(GetPath(start_lsn),
                                     {.create = !is_recycled, .exclusive = !is_recycled, .direct = true});
  if (!output.ok() && !is_recycled) return output.status();
  files_.push_back(std::move(file));
  output_offset_ = 0;
  is_directory_sync_needed_ = true;
  TUSKER_ASSIGN_OR_RETURN(output_, std::move(output));
  return absl::OkStatus();
}

absl::Status RetainedLog::CloseOutput() {
  const std::unique_ptr<io::File> output = std::move(output_);
  if (output == nullptr) return absl::OkStatus();
  const std::string path = GetPath(files_.back().start_lsn);
  absl::Status status = SyncNamedFile(*output, path);
  if (absl::IsDataLoss(status)) {
    const auto copy = resources_.disk.Open(path, {.create = true, .exclusive = true, .direct = true});
    status = copy.ok() ? CopyFileContents(*output, **copy) : copy.status();
    is_directory_sync_needed_ = true;
  }
  if (!status.ok()) written_start_lsn_ = UINT64_MAX;
  return status;
}

absl::Status RetainedLog::Sync() {
  const std::lock_guard lock(mutex_);
  TUSKER_RETURN_IF_ERROR(CloseOutput());
  if (is_directory_sync_needed_) TUSKER_RETURN_IF_ERROR(resources_.disk.SyncDirectory(resources_.directory));
  is_directory_sync_needed_ = false;
  return absl::OkStatus();
}

bool RetainedLog::IsOldestFileUnarchived() const {
  if (io::GetMonotonicNs() < resources_.startup_hold_deadline_ns) return true;
  const auto hold = resources_.archived_lsns.find(volume_id_);
  if (hold != resources_.archived_lsns.end()) return MayOldestFileExceed(hold->second);
  // A last file that this boot has not used predates the report that everything is archived.
  const auto idle_hold = resources_.idle_archived_lsns.find(volume_id_);
  return idle_hold != resources_.idle_archived_lsns.end() &&
         (files_.size() > 1 || files_[0].chunks.has_value()) && MayOldestFileExceed(idle_hold->second);
}

bool RetainedLog::MayOldestFileExceed(Lsn lsn) const {
  if (files_.size() > 1) return files_[1].start_lsn > lsn;
  return !files_[0].chunks.has_value() || files_[0].GetEndLsn() > lsn;
}

bool RetainedLog::CanRemoveOldestFile(int64_t min_age_ns, bool is_redundant) const {
  if (files_.empty() || IsOldestFileHeld() || (!is_redundant && IsGuaranteed() && IsOldestFileUnarchived()) ||
      (required_lsn_.has_value() && MayOldestFileExceed(*required_lsn_)))
    return false;
  const File& file = files_.front();
  return io::GetMonotonicNs() - file.write_time_ns >= min_age_ns &&
         (!file.chunks.has_value() || file.GetEndLsn() <= pinned_lsn_);
}

bool RetainedLog::RemoveOldestFile(int64_t min_age_ns, bool is_redundant) {
  const std::lock_guard lock(mutex_);
  if (!CanRemoveOldestFile(min_age_ns, is_redundant)) return false;
  CountRarePath("retained_log_file_removed");
  RemoveFiles(1);
  return true;
}

absl::Status RetainedLog::Delete() {
  const std::lock_guard lock(mutex_);
  is_deleted_ = true;
  RemoveFiles(files_.size());
  TUSKER_RETURN_IF_ERROR(removal_status_);
  return resources_.disk.SyncDirectory(resources_.directory);
}

// A file that survives a crash still holds committed log of this copy. The gap after it counts as damage.
void RetainedLog::RemoveFiles(size_t count) {
  if (count == files_.size()) {
    output_ = nullptr;
    output_offset_.reset();
  }
  for (; count > 0; --count) {
    RemoveFile(files_.front());
    files_.pop_front();
  }
}

void RetainedLog::RemoveFile(const File& file) {
  const absl::Status status = resources_.reclaimer.RemoveFile(GetPath(file.start_lsn), file.size_bytes);
  if (!absl::IsNotFound(status)) removal_status_.Update(status);
  AddFileBytes(-static_cast<int64_t>(file.size_bytes));
}

}  // namespace tusker::storage
