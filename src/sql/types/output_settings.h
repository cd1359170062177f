// For a row that is formatted after its query's functions may have changed the session's settings.
#pragma once

#include "sql/types/type_context.h"

namespace tusker::sql {

// Trivially copyable.
struct OutputSettings {
  static OutputSettings Capture(TypeContext& context) {
    return {context.GetTimeZone(), context.GetExtraFloatDigits(), context.GetIntervalStyle()};
  }

  TimeZone time_zone;
  int extra_float_digits;
  IntervalStyle interval_style;
};

// Formats values with `settings`, and looks names up in `session`.
class OutputContext final : public TypeContext {
 public:
  OutputContext(TypeContext& session, const OutputSettings& settings)
      : session_(session), settings_(settings) {}

  TimeZone GetTimeZone() override { return settings_.time_zone; }
  int GetExtraFloatDigits() override { return settings_.extra_float_digits; }
  IntervalStyle GetIntervalStyle() override { return settings_.interval_style; }
  const std::vector<EnumLabel>* FindEnumLabels(Oid enum_type) override {
    return session_.FindEnumLabels(enum_type);
  }
  std::optional<std::string> FindObjectName(Oid alias_type, Oid object) override {
    return session_.FindObjectName(alias_type, object);
  }

 private:
  TypeContext& session_;
  const OutputSettings settings_;
};

}  // namespace tusker::sql
