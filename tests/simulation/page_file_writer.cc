#include "tests/simulation/page_file_writer.h"

#include "common/check.h"
#include "common/checksum.h"
#include "storage/copy/peer_service.h"
#include "storage/format/data_directory.h"
#include "storage/journal/records.h"
#include "storage/pages/delta_block.h"
#include "storage/pages/page_update.h"

namespace tusker::simulation {
namespace {

using storage::kMapFanout;
using storage::Location;
using Pages = std::map<page::PageId, std::string>;

// See storage/migration/page_file.cc.
enum class BlockKind : uint8_t { kImageLeaf = 1, kImageDirectory, kDeltaLeaf, kDeltaDirectory, kDeltas };

class PageFileBuilder {
 public:
  PageFileBuilder(storage::VolumeId volume_id, uint64_t lineage_id) : lineage_id_(lineage_id) {
    storage::PageFileHeader header{.format_version = 2, .volume_id = volume_id, .lineage_id = lineage_id};
    header.checksum = header.ComputeChecksum();
    Append<storage::PageFileHeader>(bytes_, header);
    bytes_.resize(page::kPageBytes);
  }

  void AddPage(page::PageId page_id, std::string image, bool has_stale_delta) {
    const page::Lsn lsn = page::GetPageLsn(image.data());
    if (lsn == 0) return;
    if (images_.size() % 2 == 1) {
      // The image lacks the page's last bytes, which a record at the page's LSN writes.
      constexpr size_t kOffset = page::kPageBytes - 64;
      const page::Lsn base_lsn = lsn - 2;
      const page::Lsn delta_lsn = has_stale_delta ? lsn - 1 : lsn;
      const std::string stale_bytes(page::kPageBytes - kOffset, '#');
      std::string redo;
      page::AppendWriteRecord(redo, page_id, base_lsn, kOffset,
                              has_stale_delta ? stale_bytes : image.substr(kOffset));
      deltas_[page_id] = {.lsn = lsn, .slot = AddDeltaBlock(redo, delta_lsn)};
      image.replace(kOffset, stale_bytes.size(), stale_bytes);
      page::SetPageLsn(image.data(), base_lsn);
    }
    page::SetPageChecksum(image.data(), lineage_id_, page_id);
    images_[page_id] = {page::GetPageLsn(image.data()), AddSlot(image),
                        Load<uint32_t>(image.data() + page::kChecksumOffset)};
  }

  storage::StoreRoot FinishMap() {
    storage::StoreRoot root{.page_id_limit = images_.empty() ? 0 : images_.rbegin()->first + 1};
    const auto add_layer = [&](const Locations& entries, BlockKind leaf_kind, BlockKind directory_kind) {
      std::vector<Location> directories;
      for (const auto& [index, location] : AddMapBlocks(AddMapBlocks(entries, leaf_kind), directory_kind)) {
        directories.resize(index);
        directories.push_back(location);
      }
      return directories;
    };
    root.image_directories = add_layer(images_, BlockKind::kImageLeaf, BlockKind::kImageDirectory);
    root.delta_directories = add_layer(deltas_, BlockKind::kDeltaLeaf, BlockKind::kDeltaDirectory);
    root.block_count = bytes_.size() / page::kPageBytes - 1;
    return root;
  }

  const std::string& GetBytes() const { return bytes_; }

 private:
  using Locations = std::map<uint64_t, Location>;

  uint32_t ComputeBlockChecksum(BlockKind kind, uint64_t index, std::string_view bytes) const {
    return ComputeChecksum(bytes, lineage_id_ ^ HashInteger(static_cast<uint64_t>(kind) << 32 | index));
  }

  uint32_t AddSlot(std::string_view block) {
    bytes_ += block;
    return bytes_.size() / page::kPageBytes - 1;
  }

  uint32_t AddDeltaBlock(std::string_view redo, page::Lsn lsn) {
    storage::LoggedRecord record{.lsn = lsn};
    std::string records;
    TUSKER_CHECK(page::RedoReader(redo).ReadRecord(record.redo) &&
                 storage::AppendDeltaRecords(records, record.redo.previous_lsn, {&record, 1}));
    std::string content;
    for (const uint64_t value : {records.size(), uint64_t{record.redo.page_id}, record.redo.previous_lsn,
                                 lsn - record.redo.previous_lsn})
      AppendVarint(content, value);
    content += records;
    content.resize(page::kPageBytes - storage::kDeltaChecksumBytes);
    std::string block;
    Append<uint32_t>(block,
                     ComputeBlockChecksum(BlockKind::kDeltas, record.redo.page_id / kMapFanout, content));
    return AddSlot(block + content);
  }

  // Returns the locations of the blocks, by their index.
  Locations AddMapBlocks(const Locations& entries, BlockKind kind) {
    Locations blocks;
    for (auto entry = entries.begin(); entry != entries.end();) {
      const uint64_t index = entry->first / kMapFanout;
      std::string block(page::kPageBytes, '\0');
      page::Lsn lsn = 0;
      for (; entry != entries.end() && entry->first / kMapFanout == index; ++entry) {
        Store<Location>(block.data() + entry->first % kMapFanout * sizeof(Location), entry->second);
        lsn = std::max(lsn, entry->second.lsn);
      }
      blocks[index] = {lsn, AddSlot(block), ComputeBlockChecksum(kind, index, block)};
    }
    return blocks;
  }

  const uint64_t lineage_id_;
  std::string bytes_;
  Locations images_;
  Locations deltas_;  // In this layer, `checksum` is the slot of a second delta.
};

Pages FetchPages(rpc::ChannelPool& channels, const Node& node, storage::VolumeId volume_id) {
  Pages pages;
  for (uint64_t page_id = 0; page_id < storage::kPageIdLimit;) {
    const storage::FetchPagesRequest request{.credentials = storage::MakeReaderCredentials(volume_id, {}),
                                             .first_page_id = static_cast<page::PageId>(page_id),
                                             .end_page_id = storage::kPageIdLimit};
    const storage::FetchPagesReply reply =
        channels.Call(node.member.address, request, kProgressTimeoutNs).value();
    for (size_t index = 0; index < reply.page_ids.size(); ++index)
      pages[reply.page_ids[index]] = reply.images.substr(index * page::kPageBytes, page::kPageBytes);
    page_id = reply.next_page_id;
  }
  return pages;
}

void WritePageFiles(io::EventLoop& loop, io::Disk& disk, const storage::JournalOptions& options,
                    const std::map<storage::VolumeId, Pages>& pages_by_volume, bool has_stale_deltas) {
  const uint64_t salt =
      storage::DecodeIdentityFile(io::ReadFile(disk, "/data/identity").value()).value().salt;
  const std::string directory = storage::GetJournalDirectory("/data");
  storage::ReplayedVolumes volumes;
  const auto replay = [&](const storage::Batch& batch) {
    TUSKER_CHECK(storage::ReplayBatch(batch, volumes));
  };
  storage::FiberScope fibers(loop);
  storage::Journal journal(
      disk, fibers, options, directory, salt,
      storage::RecoverJournal(disk, directory, salt, replay, [] { return true; }).value(),
      {[] {}, [](const absl::Status& error) { TUSKER_CHECK(error.ok()); }});
  for (const auto& [volume_id, pages] : pages_by_volume) {
    storage::VolumeRecord record = volumes.at(volume_id).record.value();
    PageFileBuilder builder(volume_id, record.identity.lineage_id);
    for (const auto& [page_id, image] : pages) builder.AddPage(page_id, image, has_stale_deltas);
    record.root = builder.FinishMap();
    TUSKER_CHECK(
        io::ReplaceFile(disk, storage::GetPagesDirectory("/data") + "/" + storage::GetPageFileName(volume_id),
                        builder.GetBytes())
            .ok());
    for (int copy_count = 0; copy_count < 2; ++copy_count) {
      io::Event written;
      journal.Append(storage::RecordType::kVolume, volume_id, storage::EncodeVolumeRecord(record), {},
                     [&](uint64_t) { written.Set(); });
      written.Wait();
    }
  }
  fibers.RequestStop();
  fibers.Join();
}

}  // namespace

void ConvertToPageFiles(Cluster& cluster, Node& node, bool has_stale_deltas) {
  const auto get_commit_points = [&] {
    std::map<storage::VolumeId, page::Lsn> lsns;
    for (const storage::VolumeStatus& volume : node.server->GetStatus({.includes_all_volumes = true}).volumes)
      lsns[volume.volume_id] = std::min(volume.commit_point, volume.flushed_lsn);
    return lsns;
  };
  // The pages must include the last checkpoint before the kill.
  std::map<storage::VolumeId, Pages> pages_by_volume;
  for (std::map<storage::VolumeId, page::Lsn> lsns; lsns != get_commit_points();) {
    lsns = get_commit_points();
    cluster.RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      for (const auto& [volume_id, lsn] : lsns)
        pages_by_volume[volume_id] = FetchPages(channels, node, volume_id);
    });
  }
  cluster.CrashNode(node, CrashKind::kProcess);
  cluster.RunAsAdministrator([&](const io::Environment& environment, rpc::ChannelPool&) {
    WritePageFiles(environment.loop, node.disk, cluster.GetOptions().node.journal, pages_by_volume,
                   has_stale_deltas);
  });
}

}  // namespace tusker::simulation
