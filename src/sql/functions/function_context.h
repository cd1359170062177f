#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/type_context.h"

namespace tusker::sql {

struct AdvisoryLockKey {
  int64_t key;   // For a pair of int4 keys, the first is in the high 32 bits.
  bool is_pair;  // Pairs and single keys are separate spaces.
};

struct AdvisoryLockMode {
  bool is_shared;
  bool is_transaction_level;
};

enum class TransactionOutcome : uint8_t { kInProgress, kCommitted, kAborted, kForgotten };

// How functions reach their session. Methods may park and throw. The defaults, which are for tests and for
// evaluating immutable functions, throw 0A000 where there is no neutral answer. A function that a later layer
// registers may downcast to that layer's implementation.
class FunctionContext : public TypeContext {
 public:
  // As timestamptz values.
  virtual int64_t GetStatementTimestamp() { return GetTransactionTimestamp(); }
  virtual int64_t GetClockTimestamp() { return GetStatementTimestamp(); }

  // Throws if the statement was canceled or timed out, and may yield. Called in long loops.
  virtual void CheckInterrupts() {}
  // Throws like CheckInterrupts.
  virtual void Sleep(int64_t duration_ns);

  virtual std::string GetDatabaseName();
  // Of the current role, and of the one that has logged in. Empty if that role has been dropped.
  virtual std::string GetUserName();
  virtual std::string GetSessionUserName() { return GetUserName(); }
  virtual std::string GetOwnerName() { return GetUserName(); }
  // Empty for the database's owner.
  virtual std::optional<Oid> FindCurrentRoleOid() { return std::nullopt; }
  bool IsOwnerCurrent() { return !FindCurrentRoleOid().has_value(); }
  // Empty if the session has created no temporary object.
  virtual std::string_view GetTemporarySchemaName() { return ""; }
  virtual void SetTemporarySchemaName(std::string_view name);
  virtual int32_t GetBackendPid();
  // The schemas of the search path that exist.
  virtual std::vector<std::string> GetSearchPath(bool include_implicit);

  // Empty if there is no such setting.
  virtual std::optional<std::string> FindSetting(std::string_view name);
  // An empty `value` resets the setting.
  virtual void SetSetting(std::string_view name, std::optional<std::string_view> value, bool is_local);

  virtual int64_t AdvanceSequence(Oid sequence);                               // nextval()
  virtual int64_t GetCurrentSequenceValue(Oid sequence);                       // currval()
  virtual int64_t GetLastSequenceValue();                                      // lastval()
  virtual void SetSequenceValue(Oid sequence, int64_t value, bool is_called);  // setval()

  // Returns false if the lock is taken and `should_wait` is false.
  virtual bool AcquireAdvisoryLock(AdvisoryLockKey key, AdvisoryLockMode mode, bool should_wait);
  // Of session-level locks. Sends a warning and returns false if the session does not hold the lock.
  virtual bool ReleaseAdvisoryLock(AdvisoryLockKey key, bool is_shared);
  virtual void ReleaseAllAdvisoryLocks();

  // Empty if the transaction has no id and `should_assign` is false.
  virtual std::optional<uint64_t> GetTransactionId(bool should_assign);
  // Throws 22023 for an id that is in the future.
  virtual TransactionOutcome GetTransactionOutcome(uint64_t transaction_id);

  virtual void ResetStatementStatistics() {}

  // pg_dump's scripts, pg_restore and `tusker db import` turn check_function_bodies off.
  bool IsRestoringDump() { return FindSetting("check_function_bodies") == "off"; }
  bool AcceptsEarlierSpellings() override { return is_acting_for_definition || IsRestoringDump(); }

  // Set while a sequence or a name is used on behalf of the owner's definition, which needs no privilege.
  bool is_acting_for_definition = false;
};

}  // namespace tusker::sql
