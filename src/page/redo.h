// Redo records. The redo of one mini-transaction is a sequence of records, at most one for each page:
//
//   varint page id, varint previous LSN, varint body length, body
//
// A body is a sequence of operations (page/operation.h), opaque outside this directory.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/encoding.h"
#include "page/page.h"

namespace tusker::page {

// Raised when a new operation is added. A volume records the version that its writer may emit.
inline constexpr uint32_t kRedoVersion = 2;
inline constexpr uint32_t kOldestRedoVersion = 1;
inline constexpr uint32_t kImageRedoVersion = 2;  // The first that has OperationCode::kImage.
// The redo of one mini-transaction is never longer.
inline constexpr size_t kMaxRedoBytes = size_t{256} << 10;
inline constexpr size_t kMaxRecordHeaderBytes = 3 * kMaxVarintBytes;

struct RedoRecord {
  PageId page_id = kNoPage;
  // The page's LSN before this record. Zero, and not checked, if the record initializes the page.
  Lsn previous_lsn = 0;
  std::string_view body;

  // True if the record needs no old image, so that all earlier records of the page are obsolete.
  bool InitializesPage() const;
};

// Iterates over untrusted bytes. The records point into `redo`.
class RedoReader {
 public:
  explicit RedoReader(std::string_view redo) : reader_(redo) {}

  // Returns false at the end and on malformed input; IsValid tells which.
  bool ReadRecord(RedoRecord& record);
  bool IsValid() const { return reader_.IsValid(); }
  // The bytes after the last record read.
  std::string_view GetRemaining() const { return reader_.GetRemaining(); }

 private:
  ByteReader reader_;
};

enum class ApplyResult : uint8_t {
  kApplied,
  kLsnMismatch,  // The page is not at `previous_lsn`, and is unchanged.
  kMalformed,    // The page's content is now unspecified.
};

// Applies `record` to `page` and stamps it with `lsn`, the end LSN of the record's mini-transaction. The
// result is deterministic to the last byte, except for the checksum field. Memory-safe for any page and body.
[[nodiscard]] ApplyResult ApplyRedo(char* page, const RedoRecord& record, Lsn lsn);

// Writes at most kMaxRecordHeaderBytes and returns their end. The body must follow.
char* StoreRecordHeader(char* destination, PageId page_id, Lsn previous_lsn, size_t body_bytes);
void AppendRecord(std::string& redo, const RedoRecord& record);

// Appends a record that writes `bytes` at `offset` (kPageHeaderBytes or more). With `initializes_page`, it
// zeroes the page first. For tests and benchmarks of the layers below the buffer pool.
void AppendWriteRecord(std::string& redo, PageId page_id, Lsn previous_lsn, size_t offset,
                       std::string_view bytes, bool initializes_page = false);

}  // namespace tusker::page
