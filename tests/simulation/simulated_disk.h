// A file system in memory that tells what has been written from what is durable.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/units.h"
#include "io/linking_disk.h"
#include "tests/simulation/generator.h"

namespace tusker::simulation {

enum class MisreadKind : uint8_t { kFlippedBits, kZeros };

class SimulatedDisk final : public io::LinkingDisk {
 public:
  static constexpr size_t kBlockBytes = 4096;
  // Blocks are immutable and shared. Null is a hole.
  using Block = std::shared_ptr<const std::array<char, kBlockBytes>>;
  struct Content {
    std::vector<Block> blocks;
    uint64_t size_bytes = 0;

    // Returns fewer bytes at the end of the file.
    std::string ReadBytes(uint64_t offset, uint64_t byte_count) const;
  };
  using Snapshot = std::map<std::string, Content>;

  explicit SimulatedDisk(Generator& generator) : generator_(generator) {}

  absl::StatusOr<std::unique_ptr<io::File>> Open(const std::string& path, io::OpenOptions options) override;
  absl::StatusOr<std::unique_ptr<io::File>> OpenTemporary(const std::string& directory) override;
  absl::Status CreateDirectories(const std::string& path) override;
  absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override;
  absl::Status Rename(const std::string& old_path, const std::string& new_path) override;
  absl::Status Link(const std::string& existing_path, const std::string& new_path) override;
  absl::StatusOr<uint64_t> CountLinks(const std::string& path) override;
  absl::Status Remove(const std::string& path) override;
  absl::Status SyncDirectory(const std::string& path) override;
  absl::StatusOr<io::DiskSpace> GetSpace(const std::string& path) override;

  // A run fails if a file is removed or replaced while a handle that has written to it is open, or if a file
  // without a name is written. `check` also runs just before each such removal.
  void SetRemovalCheck(std::function<void(const std::string& path)> check) {
    removal_check_ = std::move(check);
  }
  // Empties `directory` as another program would. Its files may then be written without failing the run.
  void RemoveExternally(const std::string& directory);
  // A crashed process never closes its handles.
  void ForgetOpenFiles();

  // These three require that no process uses the disk.
  // Each unsynced block is kept, dropped or torn at 512-byte sectors. Each unsynced name is kept or dropped.
  void LosePower();
  void Wipe() { Restore({}); }
  void Restore(const Snapshot& snapshot);
  // What is durable now.
  Snapshot TakeSnapshot() const;
  // The same for the paths that start with `prefix`, without a copy. Valid until the next change.
  std::map<std::string_view, const Content*> ListDurableFiles(const std::string& prefix) const;
  // True once a bit has been flipped, or a sync has failed.
  bool MayHaveDamage() const { return has_flipped_bit_ || failed_sync_count_ > 0; }

  // Of the files whose paths contain `path_part`, without their holes. Hard links count once.
  int64_t MeasureUsedBytes(std::string_view path_part = "") const;
  // Inverts a bit in a random file whose path contains `path_part`. Returns false if there is no such file.
  bool FlipRandomBit(std::string_view path_part);
  void FlipBit(const std::string& path, uint64_t byte_offset);
  // While it is set, those two also make every read of the bit's block fail, until the block is written.
  void SetReadErrors(bool has_read_errors) { has_read_errors_ = has_read_errors; }
  // `error_percent` of the reads of each file whose path contains `path_part` fail, until the next call.
  // Empty means none.
  void SetUnreadablePaths(std::string_view path_part, int error_percent = 100);
  // `percent` of the reads of each file whose path contains `path_part` return wrong bytes, until the next
  // call. The stored bytes do not change.
  void SetMisreads(std::string_view path_part, int percent, MisreadKind kind);
  // While the disk is full, new files and new blocks are refused. Overwrites succeed.
  void SetFull(bool is_full) { is_full_ = is_full; }
  // The disk is also full while its files take this much.
  void SetCapacity(int64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // The next sync or durable write fails. Its blocks may be lost, and no later sync writes them.
  void SetSyncFailure(bool fails_next_sync) { fails_next_sync_ = fails_next_sync; }
  int64_t GetFailedSyncCount() const { return failed_sync_count_; }
  void SetMaxLatency(int64_t max_latency_ns) { max_latency_ns_ = max_latency_ns; }
  // Without it, the files that are opened from now on go through the page cache.
  void SetDirectIo(bool has_direct_io) { has_direct_io_ = has_direct_io; }
  // Each listing, link or removal takes this much longer, so that later calls overtake it.
  void SetListingDelay(int64_t delay_ns) { listing_delay_ns_ = delay_ns; }
  void SetLinkDelay(int64_t delay_ns) { link_delay_ns_ = delay_ns; }
  void SetRemovalDelay(int64_t delay_ns) { removal_delay_ns_ = delay_ns; }

  // Rises when a change starts and again when it ends: the crash points of a scenario.
  int64_t GetStepCount() const { return step_count_; }

 private:
  class SimulatedFile;
  struct Inode {
    Content written;
    Content durable;
    std::set<size_t> dirty_blocks;
    std::set<size_t> unreadable_blocks;
    int read_error_percent = 0;
    int misread_percent = 0;
    MisreadKind misread_kind = MisreadKind::kFlippedBits;
    int link_count = 0;
    bool allows_unlinked_writes = false;
    std::set<const SimulatedFile*> writers;  // The open handles that have created or written the file.
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  void WaitForDevice();
  void WaitForChange();
  // Returns false if there is no such name.
  bool RemoveName(const std::string& path);
  void RecountLinks();
  bool IsFull() const {
    return is_full_ || (capacity_bytes_.has_value() && MeasureUsedBytes() >= *capacity_bytes_);
  }
  absl::Status RefuseWrite();
  Block TearBlock(const Block& old_block, const Block& new_block);

  Generator& generator_;
  Names names_;
  Names durable_names_;
  int64_t max_latency_ns_ = 500 * kMicrosecond;
  int64_t listing_delay_ns_ = 0;
  int64_t link_delay_ns_ = 0;
  int64_t removal_delay_ns_ = 0;
  std::function<void(const std::string&)> removal_check_;
  bool has_direct_io_ = true;
  bool has_flipped_bit_ = false;
  int64_t step_count_ = 0;
  int64_t failed_sync_count_ = 0;
  bool is_full_ = false;
  std::optional<int64_t> capacity_bytes_;
  bool fails_next_sync_ = false;
  bool has_read_errors_ = false;
};

}  // namespace tusker::simulation
