// Keeps the unnamed statements of idle sessions in a temporary file. Most clients never bind theirs again,
// and never close it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>

#include "io/sync.h"
#include "sql/session/session_image.h"
#include "sql/table/spill_file.h"

namespace tusker::sql {

// Thread-safe. The calls for one session do not overlap.
class SpilledStatements {
 public:
  SpilledStatements(SpillSpace& space, memory::Accountant& accountant, io::EventLoop& loop)
      : space_(space), accountant_(accountant), loop_(loop) {}
  ~SpilledStatements() { writer_.Join(); }

  // Never parks. A fiber of the loop writes `statement`, and keeps it in memory if it cannot.
  void Add(const SessionData& session, std::shared_ptr<PreparedStatement> statement);
  // Never parks.
  void Remove(const SessionData& session);
  // May park, and throws like SpillReader.
  SessionImage::Statement Read(const SessionData& session);

 private:
  struct Location {
    std::shared_ptr<SpillFile> file;
    SpillFile::Extent extent;
  };

  void WriteStatements();
  // Returns false if no statement waits.
  bool WriteNextStatement();
  // Moves the statements to a new file, if most of the present one is garbage.
  void CompactFile();

  SpillSpace& space_;
  memory::Accountant& accountant_;
  io::EventLoop& loop_;
  std::shared_ptr<SpillFile> file_;  // Used only by the writer.

  std::mutex mutex_;  // Guards the members from here to is_writing_.
  absl::flat_hash_map<const SessionData*, std::shared_ptr<PreparedStatement>> unwritten_;
  absl::flat_hash_map<const SessionData*, Location> locations_;
  uint64_t live_bytes_ = 0;
  bool is_writing_ = false;

  io::FiberGroup writer_;
};

}  // namespace tusker::sql
