// For a row that is formatted after its query's functions may have changed the session's settings.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "sql/types/type_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

// Trivially copyable.
struct OutputSettings {
  static OutputSettings Capture(TypeContext& context) {
    return {context.GetTimeZone(), context.GetExtraFloatDigits(), context.GetIntervalStyle()};
  }

  TimeZone time_zone;
  int extra_float_digits;
  IntervalStyle interval_style;
  std::string_view names{};  // From OutputNameRecorder.
};

// Appends to `names` the enum labels and object names that the values of one row have in `session` now.
class OutputNameRecorder {
 public:
  OutputNameRecorder(TypeContext& session, std::string& names) : session_(session), names_(names) {}

  // `value` may be NULL.
  void RecordNames(Oid type, Value value);

 private:
  void RecordName(Oid type, int64_t key);

  TypeContext& session_;
  std::string& names_;
  std::set<std::pair<Oid, int64_t>> recorded_keys_;
};

// Formats values with `settings`, and looks the names that those lack up in `session`.
class OutputContext final : public TypeContext {
 public:
  OutputContext(TypeContext& session, const OutputSettings& settings);

  TimeZone GetTimeZone() override { return settings_.time_zone; }
  int GetExtraFloatDigits() override { return settings_.extra_float_digits; }
  IntervalStyle GetIntervalStyle() override { return settings_.interval_style; }
  const std::vector<EnumLabel>* FindEnumLabels(Oid enum_type) override;
  std::optional<std::string> FindObjectName(Oid alias_type, Oid object) override;

 private:
  TypeContext& session_;
  const OutputSettings settings_;
  std::map<Oid, std::vector<EnumLabel>> enum_labels_;  // Only those of the row, in any order.
  std::map<std::pair<Oid, Oid>, std::string> object_names_;
};

}  // namespace tusker::sql
