#pragma once

#include "sql/catalog/catalog_function_context.h"

namespace tusker::sql {

struct ActiveSession;

// Answers what SQL functions ask about their session.
class SessionContext final : public CatalogFunctionContext {
 public:
  explicit SessionContext(ActiveSession& session) : session_(session) {}

  ActiveSession& GetSession() const { return session_; }

  TimeZone GetTimeZone() override;
  int GetExtraFloatDigits() override;
  IntervalStyle GetIntervalStyle() override;
  int64_t GetTransactionTimestamp() override;
  int64_t GetStatementTimestamp() override;
  int64_t GetClockTimestamp() override;

  void ResetStatementStatistics() override;
  void CheckInterrupts() override;
  void Sleep(int64_t duration_ns) override;

  std::string GetDatabaseName() override;
  std::string GetUserName() override;
  std::string GetOwnerName() override;
  std::string GetSessionUserName() override;
  std::optional<Oid> FindCurrentRoleOid() override;
  std::string_view GetTemporarySchemaName() override;
  void SetTemporarySchemaName(std::string_view name) override;
  int32_t GetBackendPid() override;
  CatalogTransaction& GetCatalogTransaction() override;
  std::string_view GetSearchPathSetting() override;

  bool AcceptsEarlierSpellings() override;
  std::optional<std::string> FindSetting(std::string_view name) override;
  void SetSetting(std::string_view name, std::optional<std::string_view> value, bool is_local) override;

  // In routines/routine_functions.cc.
  Value CallRoutine(const FunctionCall& call, const Value* arguments) override;
  RowGenerator* OpenRoutine(const FunctionCall& call, const Value* arguments) override;
  Value CallTrigger(const TriggerCall& call, memory::Arena& arena) override;
  void RunAsOwner(bool runs_routines, absl::FunctionRef<void()> action) override;
  void CheckDomain(Oid domain, Value value) override;

  int64_t AdvanceSequence(Oid sequence) override;
  int64_t GetCurrentSequenceValue(Oid sequence) override;
  int64_t GetLastSequenceValue() override;
  void SetSequenceValue(Oid sequence, int64_t value, bool is_called) override;
  SequencePosition ReadSequencePosition(const Table& sequence) override;

  bool AcquireAdvisoryLock(AdvisoryLockKey key, AdvisoryLockMode mode, bool should_wait) override;
  bool ReleaseAdvisoryLock(AdvisoryLockKey key, bool is_shared) override;
  void ReleaseAllAdvisoryLocks() override;

  std::optional<uint64_t> GetTransactionId(bool should_assign) override;
  TransactionOutcome GetTransactionOutcome(uint64_t transaction_id) override;

 private:
  void SetCurrentSequenceValue(Oid sequence, int64_t value);
  void RememberSequenceValue(Oid sequence, int64_t value);

  ActiveSession& session_;
};

// Converts microseconds since 1970 to a timestamptz.
constexpr int64_t UnixUsToTimestamp(int64_t unix_us) { return unix_us - kEpochUnixSeconds * 1'000'000; }

}  // namespace tusker::sql
