// Identifiers and options shared by the transaction layer and its users.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

namespace tusker::transaction {

using Lsn = uint64_t;
// Assigned in ascending order at a transaction's first write, and never reused. 48 bits.
using TransactionId = uint64_t;
// Names a versioned tree. The id of a dropped tree is reused.
using TreeId = uint32_t;
// Chosen by the caller, and never reused after DropSequence.
using SequenceId = uint64_t;

// The writer of data that every snapshot sees.
inline constexpr TransactionId kFrozenTransactionId = 0;

// Bit i stands for the column with index i, and bit 63 for every index from 63 on. Zero: only the key.
using ColumnMask = uint64_t;
inline constexpr ColumnMask kAllColumns = ~ColumnMask{0};
constexpr ColumnMask GetColumnBit(size_t column_index) {
  return ColumnMask{1} << (column_index < 63 ? column_index : 63);
}

// kSerializable is snapshot isolation, with a validation of the reads at the commit of a writer.
enum class IsolationLevel : uint8_t { kSnapshot, kReadCommitted, kSerializable };

enum class TransactionStatus : uint8_t { kInProgress, kCommitted, kAborted, kExpired, kFuture };

enum class ReadView : uint8_t {
  kStatement,  // The snapshot, and this transaction's writes before the current statement.
  kCurrent,    // The snapshot, and all writes of this transaction.
  kLatest,     // Every appended commit, and all writes of this transaction. See ReadProtection.
};

// What keeps the result of a read at ReadView::kLatest true until the commit. kSerializable records the read
// unless the caller names a protection. A rollback to a savepoint can end any protection, so once there is a
// savepoint, only kUnobserved is not recorded.
enum class ReadProtection : uint8_t {
  kNone,
  kRowLock,    // The transaction has locked or written the row, or the parent of the rows.
  kTableLock,  // Its table lock excludes writers.
  // Conflicting writers wait for its index entry, or for its lock at the commit. Erasing the entry records
  // the read.
  kOwnEntry,
  kConstraint,  // Every concurrent writer enforces the constraint that the read verifies.
  kUnobserved,  // No result or error depends on the read, except for statistics.
};

// Which changes of an entry make a read of it outdated. Each includes those before it.
enum class ReadScope : uint8_t {
  kProtected,  // None, until a rollback to a savepoint turns it into kColumns.
  kColumns,    // An insert, a delete, or another value in a column that was read.
  kVersion,    // Any new version.
  kRowLock,    // The release of its row lock with a stamp.
};

struct ReadOptions {
  // The columns that the caller uses, in filters too. A change to any other does not prevent a snapshot
  // advance. The caller must not access any other: the end of a large row may be left out.
  ColumnMask columns = kAllColumns;
  ReadView view = ReadView::kStatement;
  ReadProtection protection = ReadProtection::kNone;
  ReadScope scope = ReadScope::kColumns;  // kVersion if the caller uses GetVersion.
  // Set on every access path of a table whose rows the statement locks with SKIP LOCKED. Such a read is not
  // recorded below kSerializable: the rows that it returns are locked, and the others count as skipped.
  bool is_skip_locked = false;
  // The scan reads much of a large tree: it uses read-ahead and does not displace cached pages.
  bool is_bulk = false;
  // The buffer for a long row is reserved for the statement, so the read may wait for memory or be rerun.
  bool reserves_buffer = false;
};

constexpr ReadOptions MakeLatestRead(ReadProtection protection, ColumnMask columns = kAllColumns) {
  return {.columns = columns, .view = ReadView::kLatest, .protection = protection};
}

// The keys in [lower, upper). An empty `upper` means no upper bound.
struct KeyRange {
  std::string_view lower;
  std::string_view upper;
};

enum class ScanDirection : uint8_t { kForward, kBackward };

// With PostgreSQL's conflict tables, and in ascending strength. The exception is kIncrement, which only
// RowIncrement takes: it is like kNoKeyUpdate, but does not conflict with itself.
enum class RowLockMode : uint8_t { kKeyShare, kShare, kNoKeyUpdate, kUpdate, kIncrement };
enum class TableLockMode : uint8_t {
  kAccessShare,
  kRowShare,
  kRowExclusive,
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kExclusive,
  kAccessExclusive,
};

enum class WaitPolicy : uint8_t {
  kWait,
  kSkip,  // Reports that the lock is busy. For NOWAIT, the caller then throws 55P03 with the table's name.
};

struct AdvisoryLock {
  uint64_t key = 0;
  bool is_key_pair = false;  // The (int4, int4) form, with the first number in the high half of `key`.
  bool is_shared = false;
  bool is_session_level = false;

  auto operator<=>(const AdvisoryLock&) const = default;
};

enum class RowStatus : uint8_t {
  kLocked,    // Locked, and the version that the view sees is the one to use.
  kChanged,   // Locked, but changed since the statement read it: recheck the version that LockRow returns.
  kNotFound,  // Not locked. The view has no such row, or it has been deleted since the statement read it.
  kSelfModified,  // ReadView::kStatement only. The current statement has already written the row.
  kBusy,          // WaitPolicy::kSkip only. Not locked.
};

struct RowLockOptions {
  RowLockMode mode = RowLockMode::kNoKeyUpdate;
  WaitPolicy wait_policy = WaitPolicy::kWait;
  ReadView view = ReadView::kStatement;
  ReadScope scope = ReadScope::kColumns;  // As in ReadOptions.
  // The caller has read this row with one Get, has kept nothing from it, and handles kChanged under snapshot
  // isolation too.
  bool can_recheck = false;
  // False for an internal lock that protects nothing but the row itself, such as that of an index build.
  bool leaves_stamp = true;
  // False if the transaction need not see the commits of earlier holders, as in a check at its commit.
  bool honors_stamp = true;
};

// Why the current statement ends early. Later values take precedence.
enum class Interruption : uint8_t { kNone, kCancel, kStatementTimeout, kTerminate };

// A running statement, by its depth: 0 is the outermost one, and each NestedStatement adds 1.
using RerunFrame = uint16_t;

// Why a statement starts again. All but the first two rerun the outermost statement.
enum class RerunReason : uint8_t {
  kConflict,           // What the innermost statement has done is outdated.
  kEnclosingConflict,  // So is what a statement around it has done.
  kSchemaChange,       // A routine has to be compiled again.
  kLockWait,           // It waits for a lock without a stack.
  kMemoryWait,         // It frees its memory, and waits for memory or for the log without a stack.
  kMemoryDeadlock,     // The same after it has sent rows, in place of an error.
};

// An effect that forbids reruns of the statements that are running when it occurs.
enum class RerunBarrier : uint8_t {
  kIrreversibleEffect,  // For every reason.
  kVisibleEffect,       // For every reason but a conflict. Other sessions would notice an undo during a wait.
  kSentRows,            // For every reason but kMemoryDeadlock, whose caller checks that the rows repeat.
  kSessionLock,         // For kMemoryDeadlock. Sent rows may have reported the lock, and that rerun may fail.
};

// Thrown by any operation of a running statement that has to start again. It is deliberately neither a
// tusker::Error nor a std::exception. Only the session layer catches it; see Transaction::PrepareRerun.
struct RerunStatement {
  RerunReason reason;
  RerunFrame frame;
};

}  // namespace tusker::transaction
