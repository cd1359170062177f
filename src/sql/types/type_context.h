#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/time_zone.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

// Seconds from 1970-01-01 to 2000-01-01, the epoch of dates and timestamps.
inline constexpr int64_t kEpochUnixSeconds = 946'684'800;

struct EnumLabel {
  // The value that rows store. Ranks ascend in the enum's order and never change, so the catalog spaces them
  // widely to leave room for ADD VALUE BEFORE.
  int64_t rank;
  std::string name;
};

struct CompositeField {
  std::string_view name;
  Type type;
};

enum class IntervalStyle : uint8_t { kPostgres, kIso8601 };

// What the text and binary formats need from the session and the catalog. The defaults describe a session in
// UTC without a catalog. Dates are always written in the ISO style.
class TypeContext {
 public:
  virtual ~TypeContext() = default;

  virtual TimeZone GetTimeZone() { return {}; }
  virtual int GetExtraFloatDigits() { return 1; }
  virtual IntervalStyle GetIntervalStyle() { return IntervalStyle::kPostgres; }
  // now(), as a timestamptz.
  virtual int64_t GetTransactionTimestamp() { return 0; }

  // True for the text of a stored definition or a dump, which may have a spelling that only earlier releases
  // accepted.
  virtual bool AcceptsEarlierSpellings() { return false; }

  // In rank order, and valid until the statement ends. Null if there is no such enum.
  virtual const std::vector<EnumLabel>* FindEnumLabels(Oid /*enum_type*/) { return nullptr; }
  // Valid until the statement ends. Throws 42704 if there is no such composite type.
  virtual std::span<const CompositeField> GetCompositeFields(Oid composite_type);
  // Throws unless `value`, which may be NULL, satisfies the constraints of `domain`. See Type::domain.
  virtual void CheckDomain(Oid domain, Value value);
  // Looks up the object that a value of `alias_type` (regclass, regtype, regnamespace, ...) names. `name` is
  // SQL text, possibly quoted and qualified. Not called for built-in types.
  virtual std::optional<Oid> FindObjectOid(Oid /*alias_type*/, std::string_view /*name*/) { return {}; }
  // The inverse: quoted where needed, and qualified unless the search path finds the object. Not called for
  // built-in types or for array types.
  virtual std::optional<std::string> FindObjectName(Oid /*alias_type*/, Oid /*object*/) { return {}; }
};

}  // namespace tusker::sql
