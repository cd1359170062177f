#include "tests/simulation/simulated_disk.h"

#include <algorithm>
#include <boost/range/iterator_range.hpp>
#include <cstring>

#include "common/check.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

constexpr size_t kBlockBytes = SimulatedDisk::kBlockBytes;
constexpr size_t kSectorBytes = 512;
constexpr int64_t kMinLatencyNs = 20 * kMicrosecond;

using Block = SimulatedDisk::Block;
using BlockBytes = std::array<char, kBlockBytes>;
using Content = SimulatedDisk::Content;

constexpr BlockBytes kZeros{};

size_t CountBlocks(uint64_t byte_count) { return (byte_count + kBlockBytes - 1) / kBlockBytes; }
const BlockBytes& GetBytes(const Block& block) { return block != nullptr ? *block : kZeros; }
Block GetBlock(const Content& content, size_t index) {
  return index < content.blocks.size() ? content.blocks[index] : nullptr;
}

void SetSize(Content& content, uint64_t size_bytes) {
  content.size_bytes = size_bytes;
  content.blocks.resize(CountBlocks(size_bytes));
}

Block OverwriteBlock(const Block& block, size_t offset, std::string_view bytes) {
  if (bytes == std::string_view(kZeros.data(), kBlockBytes)) return {Block(), &kZeros};
  auto copy = std::make_shared_for_overwrite<BlockBytes>();
  if (bytes.size() < kBlockBytes) *copy = GetBytes(block);
  std::memcpy(copy->data() + offset, bytes.data(), bytes.size());
  return copy;
}

// The entries of an ordered map whose paths are in `directory` or its subdirectories.
template <typename Map>
auto FindPathsBelow(Map& entries, std::string directory) {
  if (directory.ends_with('/')) directory.pop_back();
  return boost::make_iterator_range(entries.lower_bound(directory + '/'),
                                    entries.lower_bound(directory + static_cast<char>('/' + 1)));
}

bool IsInDirectory(std::string_view path, std::string_view directory) {
  return path.substr(0, path.rfind('/')) == directory;
}

}  // namespace

std::string SimulatedDisk::Content::ReadBytes(uint64_t offset, uint64_t byte_count) const {
  std::string bytes;
  const uint64_t end_offset = std::min(size_bytes, offset + byte_count);
  for (uint64_t position = offset; position < end_offset; position = offset + bytes.size()) {
    bytes.append(GetBytes(blocks[position / kBlockBytes]).data() + position % kBlockBytes,
                 std::min(end_offset - position, kBlockBytes - position % kBlockBytes));
  }
  return bytes;
}

class SimulatedDisk::SimulatedFile final : public io::File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<Inode> inode, std::string path, io::OpenOptions options)
      : disk_(disk),
        inode_(std::move(inode)),
        path_(std::move(path)),
        is_direct_(options.direct && disk.has_direct_io_) {
    if (options.create) RegisterWriter();
  }
  ~SimulatedFile() override { inode_->writers.erase(this); }

  bool IsDirect() const override { return is_direct_; }
  bool IsUnlinked() override { return inode_->link_count == 0; }

  absl::StatusOr<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    CheckAlignment(offset, {buffer.data(), buffer.size()});
    // A read that races with a write may see the file as of its start or its end.
    const bool reads_first = disk_.generator_.DrawOneIn(2);
    if (!reads_first) disk_.WaitForDevice();
    const Content& content = inode_->written;
    const size_t read_bytes =
        std::min<uint64_t>(buffer.size(), content.size_bytes - std::min(offset, content.size_bytes));
    if (const auto unreadable = inode_->unreadable_blocks.lower_bound(offset / kBlockBytes);
        (inode_->read_error_percent > 0 &&
         disk_.generator_.DrawUniform(1, 100) <= inode_->read_error_percent) ||
        (unreadable != inode_->unreadable_blocks.end() && *unreadable < CountBlocks(offset + read_bytes))) {
      CountRarePath("simulator.read_failed");
      if (reads_first) disk_.WaitForDevice();
      return absl::InternalError("input/output error on the simulated disk");
    }
    for (size_t copied_bytes = 0; copied_bytes < read_bytes;) {
      const uint64_t position = offset + copied_bytes;
      const size_t byte_count = std::min(read_bytes - copied_bytes, kBlockBytes - position % kBlockBytes);
      std::memcpy(buffer.data() + copied_bytes,
                  GetBytes(content.blocks[position / kBlockBytes]).data() + position % kBlockBytes,
                  byte_count);
      copied_bytes += byte_count;
    }
    if (inode_->misread_percent > 0 && disk_.generator_.DrawUniform(1, 100) <= inode_->misread_percent)
      CorruptBuffer(buffer.first(read_bytes));
    if (reads_first) disk_.WaitForDevice();
    return read_bytes;
  }

  absl::Status Write(uint64_t offset, std::string_view bytes) override {
    CheckAlignment(offset, bytes);
    disk_.WaitForChange();
    return StoreBytes(offset, bytes);
  }

  absl::Status Sync() override { return SyncBlocks(0, SIZE_MAX); }

  absl::Status WriteDurably(uint64_t offset, std::string_view bytes) override {
    CheckAlignment(offset, bytes);
    const absl::Status status =
        disk_.generator_.DrawOneIn(4) ? Write(offset, bytes) : StoreBytes(offset, bytes);
    return status.ok() ? SyncBlocks(offset / kBlockBytes, CountBlocks(offset + bytes.size())) : status;
  }

  absl::Status Allocate(uint64_t offset, uint64_t byte_count) override {
    disk_.WaitForChange();
    if (disk_.IsFull()) return disk_.RefuseWrite();
    RegisterWriter();
    Content& content = inode_->written;
    SetSize(content, std::max(content.size_bytes, offset + byte_count));
    for (size_t index = offset / kBlockBytes; index < CountBlocks(offset + byte_count); ++index) {
      if (content.blocks[index] == nullptr) content.blocks[index] = {Block(), &kZeros};
    }
    return absl::OkStatus();
  }

  absl::Status PunchHole(uint64_t offset, uint64_t byte_count) override {
    TUSKER_CHECK((offset | byte_count) % kBlockBytes == 0);
    disk_.WaitForChange();
    std::vector<Block>& blocks = inode_->written.blocks;
    const size_t end_index = std::min(blocks.size(), CountBlocks(offset + byte_count));
    for (size_t index = offset / kBlockBytes; index < end_index; ++index) {
      blocks[index] = nullptr;
      inode_->dirty_blocks.insert(index);
    }
    return absl::OkStatus();
  }

  absl::Status Truncate(uint64_t size_bytes) override {
    // The rest of the last block reads as zeros if the file grows again.
    if (const size_t used_bytes = size_bytes % kBlockBytes; used_bytes != 0) {
      if (absl::Status status = Write(size_bytes, std::string(kBlockBytes - used_bytes, '\0')); !status.ok())
        return status;
    }
    disk_.WaitForChange();
    for (size_t index = CountBlocks(size_bytes); index < inode_->written.blocks.size(); ++index)
      inode_->dirty_blocks.insert(index);
    SetSize(inode_->written, size_bytes);
    return absl::OkStatus();
  }

  absl::StatusOr<uint64_t> GetSize() override { return inode_->written.size_bytes; }

 private:
  void RegisterWriter() {
    if (IsUnlinked() && !inode_->allows_unlinked_writes)
      ReportViolation("{} is written after its removal", path_);
    inode_->writers.insert(this);
  }

  void CheckAlignment(uint64_t offset, std::string_view buffer) const {
    const uint64_t bits = offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data());
    TUSKER_CHECK(!is_direct_ || bits % io::kDirectIoAlignment == 0);
  }

  void CorruptBuffer(std::span<char> buffer) {
    CountRarePath("simulator.misread");
    if (inode_->misread_kind == MisreadKind::kZeros) return void(std::ranges::fill(buffer, 0));
    // Most of a journal block is padding, so offsets near the start of a block are preferred.
    for (size_t start = 0; start < buffer.size(); start += kBlockBytes) {
      const size_t offset = start + disk_.generator_.DrawLogarithmic(1, kBlockBytes) - 1;
      if (offset < buffer.size())
        buffer[offset] = static_cast<char>(buffer[offset] ^ (1 << disk_.generator_.DrawIndex(8)));
    }
  }

  // On a full disk, the blocks before the first new one are written.
  absl::Status StoreBytes(uint64_t offset, std::string_view bytes) {
    RegisterWriter();
    Content& content = inode_->written;
    while (!bytes.empty()) {
      const size_t index = offset / kBlockBytes;
      const std::string_view part = bytes.substr(0, kBlockBytes - offset % kBlockBytes);
      if (GetBlock(content, index) == nullptr && disk_.IsFull()) return disk_.RefuseWrite();
      SetSize(content, std::max(content.size_bytes, offset + part.size()));
      content.blocks[index] = OverwriteBlock(content.blocks[index], offset % kBlockBytes, part);
      inode_->dirty_blocks.insert(index);
      inode_->unreadable_blocks.erase(index);
      offset += part.size();
      bytes.remove_prefix(part.size());
    }
    return absl::OkStatus();
  }

  // Covers only what was written before it started.
  absl::Status SyncBlocks(size_t first_index, size_t end_index) {
    Inode& inode = *inode_;
    std::vector<std::pair<size_t, Block>> blocks;
    for (auto index = inode.dirty_blocks.lower_bound(first_index);
         index != inode.dirty_blocks.end() && *index < end_index; ++index)
      blocks.emplace_back(*index, GetBlock(inode.written, *index));
    disk_.WaitForChange();

    const bool has_failed = std::exchange(disk_.fails_next_sync_, false);
    SetSize(inode.durable, inode.written.size_bytes);
    for (const auto& [index, block] : blocks) {
      const bool is_current = GetBlock(inode.written, index) == block;
      if (is_current) inode.dirty_blocks.erase(index);
      // A concurrent sync has already stored a later version.
      if (!is_current && !inode.dirty_blocks.contains(index)) continue;
      if (index >= inode.durable.blocks.size()) continue;
      Block& durable_block = inode.durable.blocks[index];
      durable_block = has_failed ? disk_.TearBlock(durable_block, block) : block;
      // As on Linux, the page cache goes on showing what a failed sync did not write.
      if (has_failed && is_direct_ && is_current) inode.written.blocks[index] = durable_block;
    }
    if (!has_failed) return absl::OkStatus();
    ++disk_.failed_sync_count_;
    CountRarePath("simulator.sync_failed");
    return absl::InternalError("input/output error on the simulated disk");
  }

  SimulatedDisk& disk_;
  const std::shared_ptr<Inode> inode_;
  const std::string path_;
  const bool is_direct_;
};

void SimulatedDisk::WaitForDevice() { io::SleepFor(generator_.DrawUniform(kMinLatencyNs, max_latency_ns_)); }

absl::Status SimulatedDisk::RefuseWrite() {
  CountRarePath("simulator.write_refused");
  return absl::ResourceExhaustedError("no space left on the simulated disk");
}

void SimulatedDisk::WaitForChange() {
  ++step_count_;
  WaitForDevice();
  ++step_count_;
}

absl::StatusOr<std::unique_ptr<io::File>> SimulatedDisk::Open(const std::string& path,
                                                              io::OpenOptions options) {
  WaitForDevice();
  if (!names_.contains(path)) {
    if (!options.create) return absl::NotFoundError(path);
    if (IsFull()) return RefuseWrite();
    names_[path] = std::make_shared<Inode>(Inode{.link_count = 1});
  } else if (options.exclusive) {
    return absl::AlreadyExistsError(path);
  }
  return std::make_unique<SimulatedFile>(*this, names_[path], path, options);
}

absl::StatusOr<std::unique_ptr<io::File>> SimulatedDisk::OpenTemporary(const std::string& directory) {
  return std::make_unique<SimulatedFile>(
      *this, std::make_shared<Inode>(Inode{.allows_unlinked_writes = true}), directory, io::OpenOptions());
}

// Every directory exists.
absl::Status SimulatedDisk::CreateDirectories(const std::string& /*path*/) { return absl::OkStatus(); }

absl::StatusOr<std::vector<std::string>> SimulatedDisk::ListDirectory(const std::string& path) {
  if (listing_delay_ns_ > 0) io::SleepFor(listing_delay_ns_);
  WaitForDevice();
  const std::string prefix = path.ends_with('/') ? path : path + "/";
  std::set<std::string> names;
  for (const auto& [name, inode] : FindPathsBelow(names_, prefix)) {
    const std::string relative_path = name.substr(prefix.size());
    names.insert(relative_path.substr(0, relative_path.find('/')));
  }
  return std::vector(names.begin(), names.end());
}

absl::Status SimulatedDisk::Rename(const std::string& old_path, const std::string& new_path) {
  WaitForChange();
  const auto entry = names_.extract(old_path);
  if (!entry) return absl::NotFoundError(old_path);
  RemoveName(new_path);
  names_[new_path] = entry.mapped();
  return absl::OkStatus();
}

absl::Status SimulatedDisk::Link(const std::string& existing_path, const std::string& new_path) {
  if (link_delay_ns_ > 0) io::SleepFor(link_delay_ns_);
  WaitForChange();
  const auto existing = names_.find(existing_path);
  if (existing == names_.end()) return absl::NotFoundError(existing_path);
  if (IsFull()) return RefuseWrite();
  if (!names_.emplace(new_path, existing->second).second) return absl::AlreadyExistsError(new_path);
  ++existing->second->link_count;
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> SimulatedDisk::CountLinks(const std::string& path) {
  const auto position = names_.find(path);
  if (position == names_.end()) return absl::NotFoundError(path);
  return position->second->link_count;
}

absl::Status SimulatedDisk::Remove(const std::string& path) {
  if (removal_delay_ns_ > 0) io::SleepFor(removal_delay_ns_);
  WaitForChange();
  return RemoveName(path) ? absl::OkStatus() : absl::NotFoundError(path);
}

bool SimulatedDisk::RemoveName(const std::string& path) {
  const auto position = names_.find(path);
  if (position == names_.end()) return false;
  Inode& inode = *position->second;
  if (--inode.link_count == 0 && !inode.writers.empty())
    ReportViolation("{} is removed while it is open for writing", path);
  if (removal_check_) removal_check_(path);
  names_.erase(position);
  return true;
}

void SimulatedDisk::RemoveExternally(const std::string& directory) {
  for (const auto& [path, inode] : FindPathsBelow(names_, directory)) {
    inode->allows_unlinked_writes = true;
    --inode->link_count;
  }
  for (Names* names : {&names_, &durable_names_}) {
    const auto entries = FindPathsBelow(*names, directory);
    names->erase(entries.begin(), entries.end());
  }
}

void SimulatedDisk::ForgetOpenFiles() {
  for (const auto& [path, inode] : names_) inode->writers.clear();
}

void SimulatedDisk::RecountLinks() {
  for (const auto& [path, inode] : names_) inode->link_count = 0;
  for (const auto& [path, inode] : names_) ++inode->link_count;
}

absl::Status SimulatedDisk::SyncDirectory(const std::string& path) {
  WaitForChange();
  const auto durable_paths = FindPathsBelow(durable_names_, path);
  for (auto entry = durable_paths.begin(); entry != durable_paths.end();)
    entry = IsInDirectory(entry->first, path) ? durable_names_.erase(entry) : std::next(entry);
  for (const auto& entry : FindPathsBelow(names_, path)) {
    if (IsInDirectory(entry.first, path)) durable_names_.insert(entry);
  }
  return absl::OkStatus();
}

absl::StatusOr<io::DiskSpace> SimulatedDisk::GetSpace(const std::string& /*path*/) {
  constexpr uint64_t kTotalBytes = uint64_t{1} << 40;
  if (capacity_bytes_.has_value() && !IsFull())
    return io::DiskSpace{static_cast<uint64_t>(*capacity_bytes_),
                         static_cast<uint64_t>(*capacity_bytes_ - MeasureUsedBytes())};
  return io::DiskSpace{kTotalBytes, IsFull() ? 0 : kTotalBytes};
}

Block SimulatedDisk::TearBlock(const Block& old_block, const Block& new_block) {
  if (!generator_.DrawOneIn(3)) return generator_.DrawOneIn(2) ? old_block : new_block;
  CountRarePath("simulator.block_torn");
  auto torn = std::make_shared<BlockBytes>(GetBytes(old_block));
  for (size_t offset = 0; offset < kBlockBytes; offset += kSectorBytes) {
    if (generator_.DrawOneIn(2))
      std::memcpy(torn->data() + offset, GetBytes(new_block).data() + offset, kSectorBytes);
  }
  return torn;
}

void SimulatedDisk::LosePower() {
  std::erase_if(durable_names_,
                [&](const auto& entry) { return !names_.contains(entry.first) && generator_.DrawOneIn(2); });
  for (const auto& [path, inode] : names_) {
    if (generator_.DrawOneIn(2)) durable_names_[path] = inode;
  }
  names_ = durable_names_;
  RecountLinks();
  for (const auto& [path, inode] : names_) {
    if (generator_.DrawOneIn(2)) SetSize(inode->durable, inode->written.size_bytes);
    std::vector<Block>& blocks = inode->durable.blocks;
    for (const size_t index : std::exchange(inode->dirty_blocks, {})) {
      if (index < blocks.size()) blocks[index] = TearBlock(blocks[index], GetBlock(inode->written, index));
    }
    inode->written = inode->durable;
  }
}

SimulatedDisk::Snapshot SimulatedDisk::TakeSnapshot() const {
  Snapshot snapshot;
  for (const auto& [path, inode] : durable_names_) snapshot[path] = inode->durable;
  return snapshot;
}

std::map<std::string_view, const Content*> SimulatedDisk::ListDurableFiles(const std::string& prefix) const {
  std::map<std::string_view, const Content*> files;
  for (auto entry = durable_names_.lower_bound(prefix);
       entry != durable_names_.end() && entry->first.starts_with(prefix); ++entry)
    files[entry->first] = &entry->second->durable;
  return files;
}

void SimulatedDisk::Restore(const Snapshot& snapshot) {
  names_.clear();
  for (const auto& [path, content] : snapshot)
    names_[path] = std::make_shared<Inode>(Inode{content, content});
  durable_names_ = names_;
  RecountLinks();
}

int64_t SimulatedDisk::MeasureUsedBytes(std::string_view path_part) const {
  int64_t block_count = 0;
  std::set<const Inode*> linked_inodes;
  for (const auto& [path, inode] : names_) {
    const std::vector<Block>& blocks = inode->written.blocks;
    if (path.find(path_part) != std::string::npos &&
        (inode->link_count == 1 || linked_inodes.insert(inode.get()).second))
      block_count += std::ssize(blocks) - std::ranges::count(blocks, nullptr);
  }
  return block_count * static_cast<int64_t>(kBlockBytes);
}

void SimulatedDisk::SetUnreadablePaths(std::string_view path_part, int error_percent) {
  for (const auto& [path, inode] : names_)
    inode->read_error_percent =
        !path_part.empty() && path.find(path_part) != std::string::npos ? error_percent : 0;
}

void SimulatedDisk::SetMisreads(std::string_view path_part, int percent, MisreadKind kind) {
  for (const auto& [path, inode] : names_) {
    inode->misread_percent = path.find(path_part) != std::string::npos ? percent : 0;
    inode->misread_kind = kind;
  }
}

bool SimulatedDisk::FlipRandomBit(std::string_view path_part) {
  std::vector<std::string> paths;
  for (const auto& [path, inode] : names_) {
    if (path.find(path_part) != std::string::npos && inode->written.size_bytes > 0) paths.push_back(path);
  }
  if (paths.empty()) return false;
  const std::string& path = paths[generator_.DrawIndex(paths.size())];
  const Content& content = names_[path]->written;
  // Most of a journal block is padding, so offsets near the start of a block are preferred.
  const uint64_t block_offset = generator_.DrawIndex(content.blocks.size()) * kBlockBytes;
  FlipBit(
      path,
      std::min<uint64_t>(content.size_bytes, block_offset + generator_.DrawLogarithmic(1, kBlockBytes)) - 1);
  return true;
}

void SimulatedDisk::FlipBit(const std::string& path, uint64_t byte_offset) {
  Trace("flipping a bit of {} at offset {}", path, byte_offset);
  has_flipped_bit_ = true;
  Inode& inode = *names_.at(path);
  const size_t index = byte_offset / kBlockBytes;
  Block& block = inode.written.blocks.at(index);
  const char byte =
      static_cast<char>(GetBytes(block)[byte_offset % kBlockBytes] ^ (1 << generator_.DrawIndex(8)));
  const bool is_durable = index < inode.durable.blocks.size() && inode.durable.blocks[index] == block;
  block = OverwriteBlock(block, byte_offset % kBlockBytes, {&byte, 1});
  if (is_durable) inode.durable.blocks[index] = block;
  if (has_read_errors_) inode.unreadable_blocks.insert(index);
}

}  // namespace tusker::simulation
