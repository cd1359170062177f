#include "sql/functions/function_context.h"

#include "common/error.h"

namespace tusker::sql {
namespace {

[[noreturn]] void ThrowNoSession() { ThrowNotSupported("a session function outside a session"); }

}  // namespace

void FunctionContext::Sleep(int64_t) { ThrowNoSession(); }
std::string FunctionContext::GetDatabaseName() { ThrowNoSession(); }
std::string FunctionContext::GetUserName() { ThrowNoSession(); }
void FunctionContext::SetTemporarySchemaName(std::string_view /*name*/) { ThrowNoSession(); }
int32_t FunctionContext::GetBackendPid() { ThrowNoSession(); }
std::vector<std::string> FunctionContext::GetSearchPath(bool) { ThrowNoSession(); }
std::optional<std::string> FunctionContext::FindSetting(std::string_view) { return {}; }
void FunctionContext::SetSetting(std::string_view, std::optional<std::string_view>, bool) {
  ThrowNoSession();
}
int64_t FunctionContext::AdvanceSequence(Oid) { ThrowNoSession(); }
int64_t FunctionContext::GetCurrentSequenceValue(Oid) { ThrowNoSession(); }
int64_t FunctionContext::GetLastSequenceValue() { ThrowNoSession(); }
void FunctionContext::SetSequenceValue(Oid, int64_t, bool) { ThrowNoSession(); }
bool FunctionContext::AcquireAdvisoryLock(AdvisoryLockKey, AdvisoryLockMode, bool) { ThrowNoSession(); }
bool FunctionContext::ReleaseAdvisoryLock(AdvisoryLockKey, bool) { ThrowNoSession(); }
void FunctionContext::ReleaseAllAdvisoryLocks() { ThrowNoSession(); }
std::optional<uint64_t> FunctionContext::GetTransactionId(bool) { ThrowNoSession(); }
TransactionOutcome FunctionContext::GetTransactionOutcome(uint64_t) { ThrowNoSession(); }

}  // namespace tusker::sql
