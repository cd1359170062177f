#include "sql/session/setting_definition.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <strings.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <optional>

#include "common/error.h"
#include "pgwire/restore_setting.h"
#include "sql/types/datetime.h"
#include "sql/types/scalar_format.h"
#include "sql/types/text.h"
#include "sql/types/time_zone.h"

namespace tusker::sql {
namespace {

using enum SettingType;
using enum SettingAccess;

constexpr std::string_view kNoEffect = "Accepted for compatibility; has no effect.";
constexpr std::string_view kIsolationLevels = "serializable,repeatable read,read committed,read uncommitted";
constexpr std::string_view kMessageLevels =
    "debug5,debug4,debug3,debug2,debug1,debug,log,info,notice,warning,error";

constexpr SettingDefinition kDefinitions[] = {
    {"application_name", kString, "", "The name shown in pg_stat_activity and the log.", kWritable, true},
    {"array_nulls", kBool, "on", "NULL in an array literal is a null element.", kOnlyDefault},
    {"backslash_quote", kEnum, "safe_encoding", kNoEffect, kWritable, false, "safe_encoding,on,off"},
    {"block_size", kInteger, "8192", "The size of a page in bytes.", kReadOnly},
    {"bytea_output", kEnum, "hex", "The text format of bytea.", kOnlyDefault, false, "escape,hex"},
    {"check_function_bodies", kBool, "on", kNoEffect},
    {"client_encoding", kString, "UTF8", "The character encoding of the client.", kWritable, true},
    {"client_min_messages", kEnum, "notice", "The lowest severity sent to the client.", kWritable, false,
     kMessageLevels},
    {"constraint_exclusion", kEnum, "partition", kNoEffect, kWritable, false, "partition,on,off"},
    {"cpu_index_tuple_cost", kReal, "0.005", kNoEffect},
    {"cpu_operator_cost", kReal, "0.0025", kNoEffect},
    {"cpu_tuple_cost", kReal, "0.01", kNoEffect},
    {"cursor_tuple_fraction", kReal, "0.1", kNoEffect},
    {"DateStyle", kString, "ISO, MDY", "The text format of dates.", kOnlyDefault, true},
    {"deadlock_timeout", kMilliseconds, "1s", kNoEffect},
    {"default_statistics_target", kInteger, "100", kNoEffect},
    {"default_table_access_method", kString, "heap", "The access method of new tables.", kOnlyDefault},
    {"default_tablespace", kString, "", "The tablespace of new tables.", kOnlyDefault},
    {"default_text_search_config", kString, "pg_catalog.simple", kNoEffect},
    {"default_toast_compression", kEnum, "pglz", kNoEffect, kWritable, false, "pglz,lz4"},
    {"default_transaction_deferrable", kBool, "off", kNoEffect},
    {"default_transaction_isolation", kEnum, "repeatable read", "The isolation level of new transactions.",
     kWritable, false, kIsolationLevels},
    {"default_transaction_read_only", kBool, "off", "New transactions are read-only.", kWritable, true},
    {"default_with_oids", kBool, "off", "New tables have OIDs.", kOnlyDefault},
    {"effective_cache_size", kKilobytes, "4GB", kNoEffect},
    {"effective_io_concurrency", kInteger, "1", kNoEffect},
    {"enable_async_append", kBool, "on", kNoEffect},
    {"enable_bitmapscan", kBool, "on", kNoEffect},
    {"enable_gathermerge", kBool, "on", kNoEffect},
    {"enable_hashagg", kBool, "on", kNoEffect},
    {"enable_hashjoin", kBool, "on", kNoEffect},
    {"enable_incremental_sort", kBool, "on", kNoEffect},
    {"enable_indexonlyscan", kBool, "on", kNoEffect},
    {"enable_indexscan", kBool, "on", kNoEffect},
    {"enable_material", kBool, "on", kNoEffect},
    {"enable_memoize", kBool, "on", kNoEffect},
    {"enable_mergejoin", kBool, "on", kNoEffect},
    {"enable_nestloop", kBool, "on", kNoEffect},
    {"enable_parallel_append", kBool, "on", kNoEffect},
    {"enable_parallel_hash", kBool, "on", kNoEffect},
    {"enable_partition_pruning", kBool, "on", kNoEffect},
    {"enable_partitionwise_aggregate", kBool, "off", kNoEffect},
    {"enable_partitionwise_join", kBool, "off", kNoEffect},
    {"enable_seqscan", kBool, "on", kNoEffect},
    {"enable_sort", kBool, "on", kNoEffect},
    {"enable_tidscan", kBool, "on", kNoEffect},
    {"escape_string_warning", kBool, "on", kNoEffect},
    {"extra_float_digits", kInteger, "1",
     "Digits of floating-point output; above 0, the shortest exact form.", kWritable, false, "", -15, 3},
    {"force_parallel_mode", kEnum, "off", kNoEffect, kWritable, false, "regress,on,off"},
    {"from_collapse_limit", kInteger, "8", kNoEffect},
    {"fsync", kBool, "on", "Commits are flushed to disk.", kReadOnly},
    {"geqo", kBool, "on", kNoEffect},
    {"geqo_effort", kInteger, "5", kNoEffect},
    {"geqo_generations", kInteger, "0", kNoEffect},
    {"geqo_pool_size", kInteger, "0", kNoEffect},
    {"geqo_seed", kReal, "0", kNoEffect},
    {"geqo_selection_bias", kReal, "2", kNoEffect},
    {"geqo_threshold", kInteger, "12", kNoEffect},
    {"gin_pending_list_limit", kKilobytes, "4MB", kNoEffect},
    {"hash_mem_multiplier", kReal, "2", kNoEffect},
    {"idle_in_transaction_session_timeout", kMilliseconds, "0",
     "Ends a session that is idle in a transaction for this long."},
    {"idle_session_timeout", kMilliseconds, "0",
     "Ends a session that is idle outside a transaction for this long."},
    {"in_hot_standby", kBool, "off", "The server is a read replica.", kReadOnly, true},
    {"integer_datetimes", kBool, "on", "Timestamps are integers.", kReadOnly, true},
    {"IntervalStyle", kEnum, "postgres", "The text format of intervals.", kWritable, true,
     "postgres,postgres_verbose,sql_standard,iso_8601"},
    {"is_superuser", kBool, "off", "The user is a superuser.", kReadOnly, true},
    {"jit", kBool, "off", kNoEffect},
    {"jit_above_cost", kReal, "100000", kNoEffect},
    {"jit_expressions", kBool, "on", kNoEffect},
    {"jit_inline_above_cost", kReal, "500000", kNoEffect},
    {"jit_optimize_above_cost", kReal, "500000", kNoEffect},
    {"jit_tuple_deforming", kBool, "on", kNoEffect},
    {"join_collapse_limit", kInteger, "8", kNoEffect},
    {"lc_collate", kString, "C", "The collation of the database.", kReadOnly},
    {"lc_ctype", kString, "C", "The character classification of the database.", kReadOnly},
    {"lc_messages", kString, "C", kNoEffect},
    {"lc_monetary", kString, "C", "The locale of monetary amounts.", kOnlyDefault},
    {"lc_numeric", kString, "C", "The locale of numbers in to_char.", kOnlyDefault},
    {"lc_time", kString, "C", "The locale of dates in to_char.", kOnlyDefault},
    {"lock_timeout", kMilliseconds, "0", "Ends a statement that waits for one lock for this long."},
    {"log_min_duration_statement", kMilliseconds, "-1", "Logs statements that take at least this long.",
     kWritable, false, "", -1},
    {"maintenance_io_concurrency", kInteger, "10", kNoEffect},
    {"maintenance_work_mem", kKilobytes, "64MB", kNoEffect},
    {"max_connections", kInteger, "100000", "The largest number of sessions.", kReadOnly},
    {"max_function_args", kInteger, "100", "The largest number of function arguments.", kReadOnly},
    {"max_identifier_length", kInteger, "63", "The longest identifier in bytes.", kReadOnly},
    {"max_index_keys", kInteger, "32", "The largest number of index columns.", kReadOnly},
    {"max_parallel_maintenance_workers", kInteger, "0", kNoEffect},
    {"max_parallel_workers", kInteger, "8", kNoEffect},
    {"max_parallel_workers_per_gather", kInteger, "0", kNoEffect},
    {"max_prepared_transactions", kInteger, "0", "Two-phase commit is not supported.", kReadOnly},
    {"parallel_leader_participation", kBool, "on", kNoEffect},
    {"parallel_setup_cost", kReal, "1000", kNoEffect},
    {"parallel_tuple_cost", kReal, "0.1", kNoEffect},
    {"password_encryption", kEnum, "scram-sha-256", "The password hash.", kOnlyDefault, false,
     "md5,scram-sha-256"},
    {"pg_trgm.similarity_threshold", kReal, "0.3", "The lowest similarity for the operator %.", kWritable,
     false, "", 0, 1},
    {"pg_trgm.word_similarity_threshold", kReal, "0.6", "The lowest similarity for the operator <%.",
     kWritable, false, "", 0, 1},
    {"plan_cache_mode", kEnum, "auto", kNoEffect, kWritable, false,
     "auto,force_generic_plan,force_custom_plan"},
    {"quote_all_identifiers", kBool, "off", "Generated SQL quotes every identifier.", kOnlyDefault},
    {"random_page_cost", kReal, "4", kNoEffect},
    {"recursive_worktable_factor", kReal, "10", kNoEffect},
    {"restrict_nonsystem_relation_kind", kString, "", "With view in the list, queries cannot use a view."},
    {"role", kString, "none", "The current role.", kOnlyDefault},
    {"row_security", kBool, "on", "If off, a query that a policy would affect fails."},
    {"search_path", kString, "\"$user\", public", "The schemas in which unqualified names are looked up."},
    {"seq_page_cost", kReal, "1", kNoEffect},
    {"server_encoding", kString, "UTF8", "The character encoding of the database.", kReadOnly, true},
    {"server_version", kString, "15.0", "The PostgreSQL version whose dialect Tusker speaks.", kReadOnly,
     true},
    {"server_version_num", kInteger, "150000", "server_version as an integer.", kReadOnly},
    {"session_authorization", kString, "", "The user of the session.", kReadOnly, true},
    {"session_replication_role", kEnum, "origin", "Whether foreign keys are checked.", kOnlyDefault, false,
     "origin,replica,local"},
    {"standard_conforming_strings", kBool, "on", "Backslashes in '...' are literal.", kOnlyDefault, true},
    {"statement_timeout", kMilliseconds, "0", "Ends a statement that runs for this long."},
    {"stats_fetch_consistency", kEnum, "cache", kNoEffect, kWritable, false, "none,cache,snapshot"},
    {"synchronize_seqscans", kBool, "on", kNoEffect},
    {"synchronous_commit", kEnum, "on", "Accepted for compatibility; every commit waits for the quorum.",
     kWritable, false, "local,remote_write,remote_apply,on,off"},
    {"tcp_keepalives_count", kInteger, "0", kNoEffect},
    {"tcp_keepalives_idle", kInteger, "0", kNoEffect},
    {"tcp_keepalives_interval", kInteger, "0", kNoEffect},
    {"temp_buffers", kKilobytes, "8MB", kNoEffect},
    {"TimeZone", kString, "UTC", "The time zone of timestamptz input and output.", kWritable, true},
    {"transaction_deferrable", kBool, "off", kNoEffect},
    {"transaction_isolation", kEnum, "repeatable read", "The isolation level of this transaction.", kWritable,
     false, kIsolationLevels},
    {"transaction_read_only", kBool, "off", "This transaction is read-only."},
    {"transaction_timeout", kMilliseconds, "0", "Newer versions of pg_dump set it to 0.", kOnlyDefault},
    {"transform_null_equals", kBool, "off", "x = NULL means x IS NULL.", kOnlyDefault},
    {pgwire::kDumpSettingName, kBool, "off", "COPY TO appends generated columns if one calls a routine."},
    {pgwire::kRestoreSettingName, kBool, "off",
     "Stored rows are trusted instead of the routines of CHECK constraints and generated columns."},
    {"vacuum_cost_delay", kMilliseconds, "0", kNoEffect},
    {"vacuum_cost_limit", kInteger, "200", kNoEffect},
    {"vacuum_cost_page_dirty", kInteger, "20", kNoEffect},
    {"vacuum_cost_page_hit", kInteger, "1", kNoEffect},
    {"vacuum_cost_page_miss", kInteger, "2", kNoEffect},
    {"vacuum_failsafe_age", kInteger, "1600000000", kNoEffect},
    {"vacuum_freeze_min_age", kInteger, "50000000", kNoEffect},
    {"vacuum_freeze_table_age", kInteger, "150000000", kNoEffect},
    {"vacuum_multixact_failsafe_age", kInteger, "1600000000", kNoEffect},
    {"vacuum_multixact_freeze_min_age", kInteger, "5000000", kNoEffect},
    {"vacuum_multixact_freeze_table_age", kInteger, "150000000", kNoEffect},
    {"work_mem", kKilobytes, "4MB", "Accepted for compatibility; operator memory follows the size."},
    {"xmlbinary", kEnum, "base64", kNoEffect, kWritable, false, "base64,hex"},
    {"xmloption", kEnum, "content", kNoEffect, kWritable, false, "content,document"},
};

struct Unit {
  std::string_view name;
  double factor;
};
// Largest first.
constexpr Unit kTimeUnits[] = {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000},
                               {"s", 1000},       {"ms", 1},        {"us", 0.001}};
constexpr Unit kMemoryUnits[] = {
    {"TB", 1 << 30}, {"GB", 1 << 20}, {"MB", 1 << 10}, {"kB", 1}, {"B", 1.0 / 1024}};

std::span<const Unit> GetUnits(SettingType type) {
  if (type == kMilliseconds) return kTimeUnits;
  if (type == kKilobytes) return kMemoryUnits;
  return {};
}

[[noreturn]] void ThrowInvalidValue(const SettingDefinition& definition, std::string_view value) {
  ThrowError(sqlstate::kInvalidParameterValue, "invalid value for parameter \"{}\": \"{}\"", definition.name,
             value);
}

std::string CanonicalizeEnum(const SettingDefinition& definition, std::string_view value) {
  std::string lower_value = ToLowerCase(value);
  if (definition.choices.ends_with("on,off")) {
    if (const std::optional<bool> flag = ParseBool(lower_value)) return *flag ? "on" : "off";
  }
  for (const absl::string_view choice : absl::StrSplit(std::string(definition.choices), ',')) {
    if (choice == lower_value) return lower_value;
  }
  ThrowInvalidValue(definition, value);
}

std::string CanonicalizeInteger(const SettingDefinition& definition, std::string_view value) {
  const int64_t integer = GetSettingInteger(definition, value);
  if (integer < definition.minimum || integer > definition.maximum) {
    ThrowError(sqlstate::kInvalidParameterValue,
               "{} is outside the valid range for parameter \"{}\" ({} .. {})", integer, definition.name,
               definition.minimum, definition.maximum);
  }
  for (const Unit& unit : GetUnits(definition.type)) {
    const auto factor = static_cast<int64_t>(unit.factor);
    if (integer > 0 && integer % factor == 0) return fmt::format("{}{}", integer / factor, unit.name);
  }
  return std::to_string(integer);
}

std::string CanonicalizeTimeZone(const SettingDefinition& definition, std::string_view value) {
  constexpr std::string_view kIntervalPrefix = "interval '";
  std::string zone(value);
  if (ToLowerCase(value).starts_with(kIntervalPrefix) && value.ends_with('\'')) {
    const Interval offset =
        ParseInterval(value.substr(kIntervalPrefix.size(), value.size() - kIntervalPrefix.size() - 1), -1);
    if (offset.months != 0 || offset.days != 0 || std::abs(offset.time_us / kUsPerDay) >= 7)
      ThrowInvalidValue(definition, value);
    zone = TimeZone::FormatPosixName(static_cast<int32_t>(offset.time_us / kUsPerSecond));
  }
  std::string name;
  if (!TimeZone::Find(zone, &name)) ThrowInvalidValue(definition, value);
  return name;
}

std::string CanonicalizeString(const SettingDefinition& definition, std::string_view value) {
  if (definition.name == "TimeZone") return CanonicalizeTimeZone(definition, value);
  if (definition.name == "application_name") {
    std::string name(value.substr(0, 63));
    std::replace_if(
        name.begin(), name.end(), [](char character) { return !absl::ascii_isprint(character); }, '?');
    return name;
  }
  std::string letters = ToLowerCase(value);
  std::erase_if(letters, [](char character) { return !absl::ascii_isalnum(character); });
  if (definition.name == "client_encoding") {
    if (letters == "utf8" || letters == "unicode") return "UTF8";
    if (letters == "sqlascii") return "SQL_ASCII";  // With this one, PostgreSQL converts nothing either.
    ThrowNotSupported(fmt::format("{} = \"{}\"", definition.name, value));
  }
  if (definition.name == "DateStyle" && (letters == "iso" || letters == "isomdy" || letters == "mdyiso" ||
                                         letters == "mdy" || letters == "isous")) {
    return "ISO, MDY";
  }
  return std::string(value);
}

std::string CanonicalizeByType(const SettingDefinition& definition, std::string_view value) {
  switch (definition.type) {
    case kBool:
      if (const std::optional<bool> flag = ParseBool(value)) return *flag ? "on" : "off";
      ThrowError(sqlstate::kInvalidParameterValue, "parameter \"{}\" requires a Boolean value",
                 definition.name);
    case kReal:
      if (double real = 0; absl::SimpleAtod(std::string(value), &real) &&
                           (definition.description == kNoEffect ||
                            std::clamp<double>(real, definition.minimum, definition.maximum) == real))
        return fmt::format("{:g}", real);
      ThrowInvalidValue(definition, value);
    case kEnum:
      return CanonicalizeEnum(definition, value);
    case kString:
      return CanonicalizeString(definition, value);
    default:
      return CanonicalizeInteger(definition, value);
  }
}

}  // namespace

std::span<const SettingDefinition> GetSettingDefinitions() { return kDefinitions; }

const SettingDefinition* FindSettingDefinition(std::string_view name) {
  for (const SettingDefinition& definition : kDefinitions) {
    if (definition.name.size() == name.size() &&
        strncasecmp(definition.name.data(), name.data(), name.size()) == 0) {
      return &definition;
    }
  }
  return nullptr;
}

std::string CanonicalizeSettingValue(const SettingDefinition& definition, std::string_view value) {
  if (definition.name == "session_authorization")
    ThrowNotSupported("SET SESSION AUTHORIZATION (use SET ROLE)");
  if (definition.access == kReadOnly) {
    ThrowError(sqlstate::kCantChangeRuntimeParam, "parameter \"{}\" cannot be changed", definition.name);
  }
  std::string canonical_value = CanonicalizeByType(definition, value);
  const bool has_only_default = definition.access == kOnlyDefault ||
                                (definition.name == "IntervalStyle" && canonical_value != "iso_8601");
  if (has_only_default && canonical_value != definition.default_value) {
    ThrowNotSupported(fmt::format("{} = \"{}\"", definition.name, value));
  }
  return canonical_value;
}

int64_t GetSettingInteger(const SettingDefinition& definition, std::string_view canonical_value) {
  const std::string text(canonical_value);
  char* number_end = nullptr;
  double number = std::strtod(text.c_str(), &number_end);
  if (number_end == text.c_str()) ThrowInvalidValue(definition, text);
  const std::string unit_name(absl::StripAsciiWhitespace(number_end));
  if (!unit_name.empty()) {
    const std::span<const Unit> units = GetUnits(definition.type);
    const auto unit = std::find_if(units.begin(), units.end(),
                                   [&](const Unit& candidate) { return candidate.name == unit_name; });
    if (unit == units.end()) ThrowInvalidValue(definition, text);
    number *= unit->factor;
  }
  if (!(std::abs(number) <= INT32_MAX)) ThrowInvalidValue(definition, text);
  return std::llrint(number);
}

}  // namespace tusker::sql
