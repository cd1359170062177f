#pragma once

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
  Type ConvertToCommonType(std::span<BoundExpression*> expressions, std::string_view construct);
  void CheckComparable(const BoundExpression& expression, std::string_view operator_kind);

  // Throws if the type of a parameter could not be inferred.
  void FinishParameters();

 private:
  Value KeepConstant(const BoundExpression& literal, std::span<const SessionConstant> earlier_constants,
                     std::vector<SessionConstant>& constants, absl::FunctionRef<Value()> get_value);
  void RecordConversion(const BoundExpression& expression, Oid target_type, Value value = {});
  BoundExpression* MakeLiteralParameter(uint32_t literal_index, bool is_negated, BoundExpression* constant);

  std::vector<const BoundExpression*> untyped_parameters_;  // Where nothing suggested a type.
};

}  // namespace tusker::sql
