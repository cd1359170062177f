// Functions that reach the session, its transaction or the catalog through the FunctionContext.
#include <cmath>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/unsupported_names.h"
#include "sql/types/array.h"
#include "sql/types/keywords.h"
#include "sql/types/scalar_format.h"
#include "sql/types/value_list.h"

namespace tusker::sql {
namespace {

using namespace oid;

constexpr std::string_view kVoidResult;
constexpr std::string_view kVersion = "PostgreSQL 15.0 (Tusker) on x86_64-pc-linux-gnu, 64-bit";
constexpr int64_t kSqlAsciiEncodingId = 0;
constexpr int64_t kUtf8EncodingId = 6;

AdvisoryLockKey MakeLockKey(int64_t first, std::optional<int64_t> second) {
  return second ? AdvisoryLockKey{(first << 32) | static_cast<uint32_t>(*second), true}
                : AdvisoryLockKey{first, false};
}

template <bool kIsShared, bool kIsTransactionLevel, bool kShouldWait>
Value AcquireLock(const FunctionCall& call, int64_t first, std::optional<int64_t> second) {
  const bool is_acquired = call.context.AcquireAdvisoryLock(MakeLockKey(first, second),
                                                            {kIsShared, kIsTransactionLevel}, kShouldWait);
  return kShouldWait ? Value::FromBytes(kVoidResult) : Value::FromBool(is_acquired);
}

template <bool kIsShared>
bool ReleaseLock(const FunctionCall& call, int64_t first, std::optional<int64_t> second) {
  return call.context.ReleaseAdvisoryLock(MakeLockKey(first, second), kIsShared);
}

template <auto kFunction>
constexpr auto DefineLockFunction(std::string_view name, Oid result) {
  return std::to_array({Define<kFunction>(name, {kInt8}, result).Volatile(),
                        Define<kFunction>(name, {kInt4, kInt4}, result).Volatile()});
}

std::string_view Sleep(const FunctionCall& call, double seconds) {
  constexpr double kMaxSeconds = 1e9;
  if (seconds > 0) call.context.Sleep(static_cast<int64_t>(std::min(seconds, kMaxSeconds) * 1e9));
  return kVoidResult;
}

std::optional<std::string> GetSetting(const FunctionCall& call, std::string_view name,
                                      std::optional<bool> allow_missing) {
  std::optional<std::string> value = call.context.FindSetting(name);
  if (!value && !allow_missing.value_or(false)) ThrowUnknownSetting(name);
  return value;
}

std::optional<std::string> SetSetting(const FunctionCall& call, std::optional<std::string_view> name,
                                      std::optional<std::string_view> value, std::optional<bool> is_local) {
  if (!name) ThrowError(sqlstate::kNullValueNotAllowed, "SET requires parameter name");
  call.context.SetSetting(*name, value, is_local.value_or(false));
  return call.context.FindSetting(*name);
}

int64_t SetSequenceValue(const FunctionCall& call, Oid sequence, int64_t value,
                         std::optional<bool> is_called) {
  call.context.SetSequenceValue(sequence, value, is_called.value_or(true));
  return value;
}

template <bool kShouldAssign>
std::optional<uint64_t> GetTransactionId(const FunctionCall& call) {
  return call.context.GetTransactionId(kShouldAssign);
}

std::optional<std::string_view> GetTransactionStatus(const FunctionCall& call, uint64_t transaction_id) {
  constexpr std::optional<std::string_view> kNames[] = {"in progress", "committed", "aborted", std::nullopt};
  return kNames[static_cast<int>(call.context.GetTransactionOutcome(transaction_id))];
}

std::string RequireRoleName(std::string name) {
  if (name.empty()) ThrowError(sqlstate::kUndefinedObject, "the role of this session has been dropped");
  return name;
}
std::string GetUserName(const FunctionCall& call) { return RequireRoleName(call.context.GetUserName()); }
std::string GetSessionUserName(const FunctionCall& call) {
  return RequireRoleName(call.context.GetSessionUserName());
}
std::string GetDatabaseName(const FunctionCall& call) { return call.context.GetDatabaseName(); }

std::optional<std::string> GetCurrentSchema(const FunctionCall& call) {
  const std::vector<std::string> schemas = call.context.GetSearchPath(/*include_implicit=*/false);
  return schemas.empty() ? std::nullopt : std::optional(schemas[0]);
}

Value GetCurrentSchemas(const FunctionCall& call, bool include_implicit) {
  ValueList names;
  for (const std::string& schema : call.context.GetSearchPath(include_implicit))
    names.Append(CopyBytes(call.arena, schema), call.arena);
  return MakeArray(kName, names.GetValues(), call.arena);
}

std::optional<std::string> FormatType(const FunctionCall& call, std::optional<Oid> type,
                                      std::optional<int32_t> typmod) {
  if (!type) return {};
  if (*type == kInvalid) return "-";
  if (FindBuiltinType(*type) == nullptr &&
      (*type < kFirstUser || !call.context.FindObjectName(kRegtype, *type & ~Oid{1})))
    return "???";
  // Plain "character" and "bit" would have the length 1.
  if (typmod == -1 && (*type == kBit || GetElementType(*type) == kBit))
    return *type == kBit ? "\"bit\"" : "\"bit\"[]";
  if (typmod == -1 && (*type == kBpchar || GetElementType(*type) == kBpchar))
    return *type == kBpchar ? "bpchar" : "bpchar[]";
  return FormatTypeName({*type, typmod.value_or(-1)}, &call.context);
}

std::optional<Oid> FindObject(const FunctionCall& call, std::string_view name) {
  return FindObjectByName(call.result_type.oid, name, call.context);
}

// The ranks of the labels of the first argument's type, between two optional bounds.
std::span<Value> GetEnumRanks(const FunctionCall& call, std::optional<int64_t> first = {},
                              std::optional<int64_t> last = {}) {
  ValueList ranks;
  if (const std::vector<EnumLabel>* labels = call.context.FindEnumLabels(call.argument_types[0].oid)) {
    for (const EnumLabel& label : *labels) {
      if (label.rank >= first.value_or(INT64_MIN) && label.rank <= last.value_or(INT64_MAX))
        ranks.Append(Value::FromInteger(label.rank), call.arena);
    }
  }
  return ranks.GetValues();
}

template <bool kIsFirst>
Value GetEnumExtreme(const FunctionCall& call) {
  const std::span<Value> ranks = GetEnumRanks(call);
  if (ranks.empty()) {
    ThrowError(sqlstate::kObjectNotInPrerequisiteState, "enum {} contains no values",
               FormatTypeName(call.argument_types[0], &call.context));
  }
  return kIsFirst ? ranks.front() : ranks.back();
}

Value GetEnumRange(const FunctionCall& call, std::optional<int64_t> first, std::optional<int64_t> last) {
  return MakeArray(call.argument_types[0].oid,
                   call.argument_types.size() == 1 ? GetEnumRanks(call) : GetEnumRanks(call, first, last),
                   call.arena);
}

// JDBC's getSQLKeywords reads this, which Hibernate calls when it starts.
RowGenerator* OpenKeywords(const FunctionCall& call, const Value* /*arguments*/) {
  return MakeGenerator(call.arena, [index = 0](memory::Arena&, Value* columns) mutable {
    const std::optional<Keyword> keyword = GetKeyword(index++);
    if (!keyword) return false;
    columns[0] = Value::FromBytes(keyword->word);
    columns[1] = Value::FromInteger(keyword->category);
    return true;
  });
}

constexpr OutputColumn kKeywordColumns[] = {{"word", kText}, {"catcode", kChar}};

constexpr auto kFunctions = JoinTables(
    DefineLockFunction<AcquireLock<false, false, true>>("pg_advisory_lock", kVoid),
    DefineLockFunction<AcquireLock<true, false, true>>("pg_advisory_lock_shared", kVoid),
    DefineLockFunction<AcquireLock<false, true, true>>("pg_advisory_xact_lock", kVoid),
    DefineLockFunction<AcquireLock<true, true, true>>("pg_advisory_xact_lock_shared", kVoid),
    DefineLockFunction<AcquireLock<false, false, false>>("pg_try_advisory_lock", kBool),
    DefineLockFunction<AcquireLock<true, false, false>>("pg_try_advisory_lock_shared", kBool),
    DefineLockFunction<AcquireLock<false, true, false>>("pg_try_advisory_xact_lock", kBool),
    DefineLockFunction<AcquireLock<true, true, false>>("pg_try_advisory_xact_lock_shared", kBool),
    DefineLockFunction<ReleaseLock<false>>("pg_advisory_unlock", kBool),
    DefineLockFunction<ReleaseLock<true>>("pg_advisory_unlock_shared", kBool),
    std::to_array({
        Define("pg_advisory_unlock_all", {}, kVoid,
               [](const FunctionCall& call) {
                 call.context.ReleaseAllAdvisoryLocks();
                 return kVoidResult;
               })
            .Volatile(),
        Define<Sleep>("pg_sleep", {kFloat8}, kVoid).Volatile(),
        Define("pg_sleep_for", {kInterval}, kVoid,
               [](const FunctionCall& call, Interval duration) {
                 return Sleep(call, static_cast<double>(GetIntervalSpanUs(duration)) / kUsPerSecond);
               })
            .Volatile(),
        Define("pg_sleep_until", {kTimestamptz}, kVoid,
               [](const FunctionCall& call, int64_t end) {
                 return Sleep(call, static_cast<double>(__int128{end} - call.context.GetClockTimestamp()) /
                                        kUsPerSecond);
               })
            .Volatile(),
        Define("nextval", {kRegclass}, kInt8,
               [](const FunctionCall& call, Oid sequence) { return call.context.AdvanceSequence(sequence); })
            .Volatile(),
        Define("currval", {kRegclass}, kInt8,
               [](const FunctionCall& call, Oid sequence) {
                 return call.context.GetCurrentSequenceValue(sequence);
               })
            .Volatile(),
        Define("lastval", {}, kInt8,
               [](const FunctionCall& call) { return call.context.GetLastSequenceValue(); })
            .Volatile(),
        Define<SetSequenceValue>("setval", {kRegclass, kInt8}, kInt8).Volatile(),
        Define<SetSequenceValue>("setval", {kRegclass, kInt8, kBool}, kInt8).Volatile(),
        Define<GetSetting>("current_setting", {kText}, kText).Stable(),
        Define<GetSetting>("current_setting", {kText, kBool}, kText).Stable(),
        Define<SetSetting>("set_config", {kText, kText, kBool}, kText).Volatile().NonStrict(),
        Define<GetTransactionId<true>>("pg_current_xact_id", {}, kXid8).Stable(),
        Define<GetTransactionId<true>>("txid_current", {}, kInt8).Stable(),
        Define<GetTransactionId<false>>("pg_current_xact_id_if_assigned", {}, kXid8).Stable(),
        Define<GetTransactionId<false>>("txid_current_if_assigned", {}, kInt8).Stable(),
        Define<GetTransactionStatus>("pg_xact_status", {kXid8}, kText).Volatile(),
        Define<GetTransactionStatus>("txid_status", {kInt8}, kText).Volatile(),
        Define("pg_backend_pid", {}, kInt4,
               [](const FunctionCall& call) { return call.context.GetBackendPid(); })
            .Stable(),
        DefineSet("pg_get_keywords", {}, kRecord, OpenKeywords, kKeywordColumns),
        Define("version", {}, kText, [] { return kVersion; }).Stable(),
        Define("pg_is_in_recovery", {}, kBool, [] { return false; }).Volatile(),
        Define("pg_client_encoding", {}, kName,
               [](const FunctionCall& call) {
                 return call.context.FindSetting("client_encoding").value_or("UTF8");
               })
            .Stable(),
        Define("getdatabaseencoding", {}, kName, [] { return "UTF8"; }).Stable(),
        Define("pg_encoding_to_char", {kInt4}, kName,
               [](int64_t encoding) {
                 return encoding == kUtf8EncodingId       ? "UTF8"
                        : encoding == kSqlAsciiEncodingId ? "SQL_ASCII"
                                                          : "";
               })
            .Stable(),
        Define("pg_char_to_encoding", {kName}, kInt4,
               [](std::string_view name) {
                 if (EqualsIgnoringCase(name, "sql_ascii")) return kSqlAsciiEncodingId;
                 return ContainsWord("utf8 utf-8 unicode", ToLowerCase(name)) ? kUtf8EncodingId : -1;
               })
            .Stable(),
        Define<GetUserName>("current_user", {}, kName).Stable(),
        Define<GetUserName>("current_role", {}, kName).Stable(),
        Define<GetSessionUserName>("session_user", {}, kName).Stable(),
        Define<GetUserName>("user", {}, kName).Stable(),
        Define<GetDatabaseName>("current_database", {}, kName).Stable(),
        Define<GetDatabaseName>("current_catalog", {}, kName).Stable(),
        Define<GetCurrentSchema>("current_schema", {}, kName).Stable(),
        Define<GetCurrentSchemas>("current_schemas", {kBool}, kNameArray).Stable(),
        Define<FormatType>("format_type", {kOid, kInt4}, kText).Stable().NonStrict(),
        Define("pg_typeof", {kAny}, kRegtype,
               [](const FunctionCall& call) { return call.argument_types[0].oid; })
            .Stable()
            .NonStrict(),
        Define<FindObject>("to_regclass", {kText}, kRegclass).Stable(),
        Define<FindObject>("to_regtype", {kText}, kRegtype).Stable(),
        Define<FindObject>("to_regproc", {kText}, kRegproc).Stable(),
        Define<FindObject>("to_regnamespace", {kText}, kRegnamespace).Stable(),
        Define<FindObject>("to_regrole", {kText}, kRegrole).Stable(),
        Define<GetEnumExtreme<true>>("enum_first", {kAnyEnum}, kAnyEnum).Stable().NonStrict(),
        Define<GetEnumExtreme<false>>("enum_last", {kAnyEnum}, kAnyEnum).Stable().NonStrict(),
        Define<GetEnumRange>("enum_range", {kAnyEnum}, kAnyArray).Stable().NonStrict(),
        Define<GetEnumRange>("enum_range", {kAnyEnum, kAnyEnum}, kAnyArray).Stable().NonStrict(),
    }));

}  // namespace

std::span<const Function> GetSessionFunctions() { return kFunctions; }

}  // namespace tusker::sql
