#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds literals and parameters, and converts expressions between types.
class TypeConverter : BinderPart {
 public:
  using BinderPart::BinderPart;

  BoundExpression* BindLiteral(const ast::Expression& syntax);
  BoundExpression* BindParameter(const ast::Expression& syntax);
  BoundExpression* ConvertUnknown(const BoundExpression& expression, Type target);
  BoundExpression* TryConvert(BoundExpression* expression, Type target, CastContext cast_context);
  BoundExpression* Convert(BoundExpression* expression, Type target,
                           CastContext cast_context = CastContext::kImplicit);
  BoundExpression* ConvertToBoolean(BoundExpression* expression, std::string_view construct);
  BoundExpression* ConvertToCount(BoundExpression* expression, std::string_view construct);
  BoundExpression* ConvertForAssignment(BoundExpression* expression, Type target,
                                        std::string_view column_name);
  BoundExpression* ResolveUnknown(BoundExpression* expression);
  BoundExpression* AcceptAnyType(BoundExpression* expression);
  // Gives the unknown fields of a row constructor the type text, unless the row is later converted to a
  // composite type.
  void AcceptRowFields(BoundExpression& row);
  // Converts a row of type record to the row type of its table, if it is known to have one.
  BoundExpression* ApplyRowType(BoundExpression* expression);
  Type ConvertToCommonType(std::span<BoundExpression*> expressions, std::string_view construct);
  void CheckComparable(const BoundExpression& expression, std::string_view operator_kind);

  // Throws if the type of a parameter could not be inferred.
  void FinishParameters();

 private:
  BoundExpression* ConvertToDomain(BoundExpression* expression, Type target, CastContext cast_context);
  BoundExpression* ConvertRow(const BoundExpression& row, Oid composite_type, CastContext cast_context);
  Value KeepConstant(const BoundExpression& literal, std::span<const SessionConstant> earlier_constants,
                     std::vector<SessionConstant>& constants, absl::FunctionRef<Value()> get_value);
  void RecordConversion(const BoundExpression& expression, Oid target_type, Value value = {});
  BoundExpression* MakeLiteralParameter(uint32_t literal_index, bool is_negated, BoundExpression* constant);

  std::vector<const BoundExpression*> untyped_parameters_;  // Where nothing suggested a type.
  absl::flat_hash_map<const BoundExpression*, BoundExpression*> unknown_fields_;  // By their replacements.
};

}  // namespace tusker::sql
