#include "sql/binder/type_converter.h"

#include <charconv>

#include "sql/binder/collation.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/expression_references.h"
#include "sql/catalog/type_lookup.h"
#include "sql/types/format.h"
#include "sql/types/stored.h"

namespace tusker::sql {
namespace {

constexpr int64_t kMaxParameterCount = 65535;

// Whether the value of `text` as `type` can differ between sessions with the same catalog and search path.
bool DependsOnSession(Oid type, std::string_view text) {
  const Oid base = IsArrayType(type) ? GetElementType(type) : type;
  if (IsInputImmutable(type) || IsEnumType(base) || IsOidAliasType(base) || base == oid::kInterval)
    return false;
  if (base == oid::kTimestamptz || base == oid::kTimetz) return true;
  return text.find_first_not_of("0123456789-:. T") != std::string_view::npos;  // Such as 'today'.
}

// Returns the index of the scanned literal that `syntax` was parsed from. The grammar folds a minus sign into
// the number that follows it.
std::optional<uint32_t> FindLiteral(std::span<const Literal> literals, const ast::Expression& syntax,
                                    bool is_negative) {
  if (syntax.location < 0) return {};
  const auto offset = static_cast<uint32_t>(syntax.location + (is_negative ? 1 : 0));
  const auto literal =
      std::lower_bound(literals.begin(), literals.end(), offset,
                       [](const Literal& candidate, uint32_t key) { return candidate.offset < key; });
  if (literal == literals.end() || literal->offset != offset) return {};
  // The grammar also makes constants of its own, and may give them the location of a nearby token.
  bool is_same = literal->kind == LiteralKind::kString;
  if (syntax.kind == ast::ExpressionKind::kInteger) {
    is_same = literal->kind == LiteralKind::kInt4 && literal->integer == std::abs(syntax.integer);
  } else if (syntax.kind == ast::ExpressionKind::kNumber) {
    is_same = !is_same && literal->text == syntax.text.substr(is_negative ? 1 : 0);
  }
  return is_same ? std::optional(static_cast<uint32_t>(literal - literals.begin())) : std::nullopt;
}

}  // namespace

BoundExpression* TypeConverter::MakeLiteralParameter(uint32_t literal_index, bool is_negated,
                                                     BoundExpression* constant) {
  constant->kind = Kind::kParameter;
  constant->is_literal = true;
  constant->index = statement_.literal_template.AddParameter(literal_index, constant->type, is_negated);
  if (constant->index == statement_.parameter_types.size())
    statement_.parameter_types.push_back(constant->type);
  return constant;
}

// A string's type is not known yet, so it stays a kConstant, whose `index` is that of the scanned literal.
BoundExpression* TypeConverter::BindLiteral(const ast::Expression& syntax) {
  BoundExpression* constant = nullptr;
  bool is_negative = false;
  if (syntax.kind == ast::ExpressionKind::kString) {
    constant = MakeConstant(arena_, oid::kUnknown, CopyBytes(arena_, syntax.text));
  } else if (syntax.kind == ast::ExpressionKind::kInteger) {
    is_negative = syntax.integer < 0;
    constant = MakeInteger(oid::kInt4, syntax.integer);
  } else {
    is_negative = syntax.text.starts_with('-');
    int64_t integer = 0;
    const char* end = syntax.text.data() + syntax.text.size();
    if (const auto result = std::from_chars(syntax.text.data(), end, integer);
        result.ec == std::errc() && result.ptr == end) {
      constant = MakeInteger(integer == static_cast<int32_t>(integer) ? oid::kInt4 : oid::kInt8, integer);
    } else {
      constant = MakeConstant(arena_, oid::kNumeric, RunAtLocation(syntax.location, [&] {
                                return ParseText(oid::kNumeric, syntax.text, context_.functions, arena_);
                              }));
    }
  }
  const std::optional<uint32_t> literal_index = FindLiteral(options_.literals, syntax, is_negative);
  if (!literal_index) return constant;
  if (constant->type.oid != oid::kUnknown) return MakeLiteralParameter(*literal_index, is_negative, constant);
  constant->is_literal = true;
  constant->index = *literal_index;
  return constant;
}

BoundExpression* TypeConverter::BindParameter(const ast::Expression& syntax) {
  if (BoundExpression* variable = binder_.routines.BindVariable(syntax)) return variable;
  if (!options_.allows_parameters || syntax.integer < 1 || syntax.integer > kMaxParameterCount) {
    ThrowAt(syntax.location, sqlstate::kUndefinedParameter, "there is no parameter ${}", syntax.integer);
  }
  std::vector<Type>& types = statement_.parameter_types;
  const auto index = static_cast<uint32_t>(syntax.integer - 1);
  if (index >= types.size()) types.resize(index + 1, oid::kUnknown);
  BoundExpression* parameter = MakeNode(Kind::kParameter, types[index], {});
  parameter->index = index;
  return parameter;
}

void TypeConverter::RecordConversion(const BoundExpression& expression, Oid target_type, Value value) {
  if (context_.bindings == nullptr) return;
  const auto node = context_.bindings->syntax_nodes.find(&expression);
  if (node == context_.bindings->syntax_nodes.end()) return;
  NameBindings::Conversion& conversion =
      context_.bindings->conversions.insert({node->second, {expression.type.oid, target_type, value}})
          .first->second;
  conversion.is_ambiguous |= conversion.target_type != target_type;
}

// Only an interval's input needs its typmod. TryConvert applies the others.
BoundExpression* TypeConverter::ConvertUnknown(const BoundExpression& expression, Type target) {
  BoundExpression* result = CopyNode(expression);
  result->type = target.oid;
  if (expression.kind == Kind::kParameter) {
    Type& inferred = statement_.parameter_types[expression.index];
    if (inferred.oid != oid::kUnknown && inferred.oid != target.oid) {
      ThrowAt(expression.location, sqlstate::kAmbiguousParameter,
              "inconsistent types deduced for parameter ${}", expression.index + 1);
    }
    inferred = target.oid;
    return result;
  }
  TUSKER_CHECK(expression.kind == Kind::kConstant);
  if (target.oid == oid::kInterval || expression.value.IsNull()) result->type = target.GetBase();
  if (expression.value.IsNull()) {
    RecordConversion(expression, target.oid);
    return result;
  }
  const std::string_view text = expression.value.GetBytes();
  const ScopedAssignment exemption(
      context_.functions.is_acting_for_definition,
      binder_.IsBindingDefinition() || context_.bindings != nullptr ||
          (options_.variables != nullptr && options_.variables->is_standard_body));
  const bool is_prepared = expression.location >= 0 && options_.allows_parameters;
  const bool is_prepared_enum =
      is_prepared && IsEnumType(IsArrayType(target.oid) ? GetElementType(target.oid) : target.oid);
  const auto parse_text = [&] { return ParseText(result->type, text, context_.functions, arena_); };
  const auto get_value = [&] { return RunAtLocation(expression.location, parse_text); };
  result->value = is_prepared_enum
                      ? KeepConstant(*result, options_.enum_constants, statement_.enum_constants, get_value)
                      : get_value();
  RecordConversion(expression, target.oid, result->value);
  if (expression.is_literal) return MakeLiteralParameter(expression.index, /*is_negated=*/false, result);
  if (!DependsOnSession(target.oid, text)) return result;
  statement_.has_session_constants = true;
  if (is_prepared)
    result->value = KeepConstant(*result, options_.session_constants, statement_.session_constants,
                                 [&] { return result->value; });
  return result;
}

// Returns the value that `literal` had in an earlier binding, or else that of `get_value`, and appends it to
// `constants`.
Value TypeConverter::KeepConstant(const BoundExpression& literal,
                                  std::span<const SessionConstant> earlier_constants,
                                  std::vector<SessionConstant>& constants,
                                  absl::FunctionRef<Value()> get_value) {
  const Representation representation = GetRepresentation(literal.type.oid);
  const SessionConstant* earlier =
      constants.size() < earlier_constants.size() ? &earlier_constants[constants.size()] : nullptr;
  const Value value =
      earlier != nullptr && earlier->location == literal.location && earlier->type == literal.type.oid
          ? DecodeStored(representation, earlier->stored_value).CopyTo(arena_)
          : get_value();
  StoredBuffer buffer;
  constants.push_back(
      {literal.location, literal.type.oid, std::string(EncodeStored(representation, value, buffer))});
  return value;
}

BoundExpression* TypeConverter::ConvertToDomain(BoundExpression* expression, Type target,
                                                CastContext cast_context) {
  if (expression->type == target) return expression;
  BoundExpression* base = TryConvert(expression, target.GetBase(), cast_context);
  if (base == nullptr) return nullptr;
  // The routines that the checks call may read tables, like those that the statement calls itself.
  for (const Table* domain = FindTypeRelation(*context_.catalog, target.domain); domain != nullptr;
       domain = FindTypeRelation(*context_.catalog, domain->columns[0].domain_oid)) {
    for (const Constraint& constraint : domain->constraints) {
      if (constraint.check_expression.find('.') == std::string::npos) continue;  // Routines are qualified.
      for (const Oid oid : FindReferences(*context_.catalog, constraint.check_expression).object_oids) {
        if (context_.catalog->FindRoutine(oid) != nullptr) statement_.routine_calls.push_back({oid});
      }
    }
  }
  BoundExpression* check = MakeNode(Kind::kFunction, target, {base});
  check->function = &GetDomainCheck();
  return check;
}

BoundExpression* TypeConverter::ConvertRow(const BoundExpression& row, Oid composite_type,
                                           CastContext cast_context) {
  const Table* table = FindTypeRelation(*context_.catalog, composite_type);
  const Table* source = binder_.names.FindRowTable(row);
  if (table == nullptr)
    ThrowError(sqlstate::kUndefinedObject, "type with OID {} does not exist", composite_type);
  if (source != nullptr && source->oid != table->oid && cast_context != CastContext::kExplicit)
    return nullptr;
  const std::span<const CompositeField> declared = GetCompositeFields(*table);
  if (declared.size() != row.arguments.size()) {
    ThrowAt(row.location, sqlstate::kCannotCoerce,
            "cannot cast a record of {} fields to type {}, which has {}", row.arguments.size(),
            GetTypeName(composite_type), declared.size());
  }
  if (row.is_explicit) RecordConversion(row, composite_type);
  std::vector<BoundOutput> fields;
  for (size_t index = 0; index < declared.size(); ++index) {
    BoundExpression* field = row.arguments[index];
    if (const auto unknown = unknown_fields_.find(field); unknown != unknown_fields_.end()) {
      field = unknown->second;
      std::erase(untyped_parameters_, field);
      if (context_.bindings != nullptr)
        context_.bindings->conversions.erase(context_.bindings->syntax_nodes[field]);
    }
    fields.push_back({arena_.Copy(declared[index].name), Convert(field, declared[index].type, cast_context)});
  }
  BoundExpression* result = binder_.names.MakeRow(fields);
  result->type = composite_type;
  result->location = row.location;
  return result;
}

void TypeConverter::AcceptRowFields(BoundExpression& row) {
  for (BoundExpression*& field : row.arguments) {
    BoundExpression* written = std::exchange(field, AcceptAnyType(field));
    if (field != written) unknown_fields_[field] = written;
  }
}

BoundExpression* TypeConverter::ApplyRowType(BoundExpression* expression) {
  const BoundExpression* shape =
      expression->type.oid == oid::kRecord ? binder_.names.FindRecordShape(*expression) : nullptr;
  const Table* table = shape != nullptr ? binder_.names.FindRowTable(*shape) : nullptr;
  // A routine's variable may have the columns of an earlier version of the table.
  const auto has_type = [](const BoundExpression* field, const CompositeField& declared) {
    return field->type.oid == declared.type.oid;
  };
  if (table == nullptr || FindTypeRelation(*context_.catalog, GetRelationType(table->oid)) == nullptr ||
      !std::ranges::equal(shape->arguments, GetCompositeFields(*table), has_type))
    return expression;
  return Convert(expression, GetRelationType(table->oid));
}

// Returns null if `cast_context` does not allow the conversion.
BoundExpression* TypeConverter::TryConvert(BoundExpression* expression, Type target,
                                           CastContext cast_context) {
  if (target.oid == oid::kUnknown) return expression->type.oid == oid::kUnknown ? expression : nullptr;
  if (target.domain != oid::kInvalid) return ConvertToDomain(expression, target, cast_context);
  if (expression->kind == Kind::kRow && expression->type.oid == oid::kRecord && IsCompositeType(target.oid))
    return ConvertRow(*expression, target.oid, cast_context);
  if (expression->type.oid == oid::kUnknown) expression = ConvertUnknown(*expression, target);
  const bool is_explicit = cast_context == CastContext::kExplicit;
  if (expression->type == target ||
      (expression->type.oid == target.oid &&
       (target.typmod < 0 || target.typmod == expression->type.typmod) && !is_explicit)) {
    return expression;
  }
  const std::optional<Cast> cast = FindCast(expression->type, target, cast_context);
  if (!cast) return nullptr;
  // Earlier releases gave an empty "char" the key of the empty string.
  if (context_.rules != BindingRules::kCurrent && expression->type.oid == oid::kChar &&
      target.oid == oid::kBpchar)
    return Convert(Convert(expression, oid::kText, cast_context), target, cast_context);
  if (!is_explicit && expression->type.oid != target.oid) RecordConversion(*expression, target.oid);
  // The cast to record stays, because a NULL names its fields only through its type.
  if (expression->kind == Kind::kConstant && cast->conversion == nullptr &&
      cast->typmod_coercion == nullptr && target.oid != oid::kRecord) {
    BoundExpression* constant = CopyNode(*expression);
    constant->type = target;
    if (expression->type.oid == oid::kName && constant->collate_clause == CollationKind::kDefault &&
        !context_.IgnoresRoutineCollations())
      constant->collate_clause = CollationKind::kImplicitAscii;
    return constant;
  }
  BoundExpression* result = MakeNode(Kind::kCast, target, {expression});
  result->is_explicit = is_explicit;
  return result;
}

BoundExpression* TypeConverter::Convert(BoundExpression* expression, Type target, CastContext cast_context) {
  if (BoundExpression* result = TryConvert(expression, target, cast_context)) return result;
  ThrowAt(expression->location, sqlstate::kCannotCoerce, "cannot cast type {} to {}",
          GetTypeName(expression->type.oid), GetTypeName(target.oid));
}

BoundExpression* TypeConverter::ConvertToBoolean(BoundExpression* expression, std::string_view construct) {
  BoundExpression* result = TryConvert(expression, oid::kBool, CastContext::kAssignment);
  if (result == nullptr) {
    ThrowAt(expression->location, sqlstate::kDatatypeMismatch,
            "argument of {} must be type boolean, not type {}", construct, GetTypeName(expression->type.oid));
  }
  if (!scope_->set_calls.empty() && UsesColumn(*result, *scope_, ColumnRole::kSetCall)) {
    ThrowAt(expression->location, sqlstate::kDatatypeMismatch, "argument of {} must not return a set",
            construct);
  }
  return result;
}

BoundExpression* TypeConverter::ConvertToCount(BoundExpression* expression, std::string_view construct) {
  BoundExpression* result = TryConvert(expression, oid::kInt8, CastContext::kAssignment);
  if (result == nullptr) {
    ThrowAt(expression->location, sqlstate::kDatatypeMismatch,
            "argument of {} must be type bigint, not type {}", construct, GetTypeName(expression->type.oid));
  }
  if (UsesColumn(*result, *scope_)) {
    ThrowAt(expression->location, sqlstate::kInvalidColumnReference,
            "argument of {} must not contain variables", construct);
  }
  return result;
}

BoundExpression* TypeConverter::ConvertForAssignment(BoundExpression* expression, Type target,
                                                     std::string_view column_name) {
  if (BoundExpression* result = TryConvert(expression, target, CastContext::kAssignment)) return result;
  const std::string subject = column_name.empty() ? "parameter" : fmt::format("column \"{}\"", column_name);
  Error error(sqlstate::kDatatypeMismatch,
              fmt::format("{} is of type {} but expression is of type {}", subject, GetTypeName(target.oid),
                          GetTypeName(expression->type.oid)));
  error.query_offset = expression->location;
  throw std::move(error).WithHint("You will need to rewrite or cast the expression.");
}

BoundExpression* TypeConverter::ResolveUnknown(BoundExpression* expression) {
  return expression->type.oid == oid::kUnknown ? ConvertUnknown(*expression, oid::kText) : expression;
}

// For a context that takes any type, and so says nothing about the type of a parameter.
BoundExpression* TypeConverter::AcceptAnyType(BoundExpression* expression) {
  if (expression->type.oid != oid::kUnknown || expression->kind != Kind::kParameter)
    return ResolveUnknown(expression);
  untyped_parameters_.push_back(expression);
  BoundExpression* placeholder = CopyNode(*expression);  // FinishParameters fails the statement.
  placeholder->type = oid::kText;
  return placeholder;
}

void TypeConverter::FinishParameters() {
  const std::vector<Type>& types = statement_.parameter_types;
  for (const BoundExpression* parameter : untyped_parameters_) {
    if (types[parameter->index].oid == oid::kUnknown) continue;
    ThrowAt(parameter->location, sqlstate::kAmbiguousParameter,
            "could not determine data type of parameter ${}", parameter->index + 1);
  }
  for (size_t index = 0; index < types.size(); ++index) {
    if (types[index].oid != oid::kUnknown) continue;
    ThrowError(sqlstate::kIndeterminateDatatype, "could not determine data type of parameter ${}", index + 1);
  }
}

Type TypeConverter::ConvertToCommonType(std::span<BoundExpression*> expressions, std::string_view construct) {
  std::vector<Type> types;
  for (const BoundExpression* expression : expressions) types.push_back(expression->type);
  const Type common = RunAtLocation(expressions.back()->location,
                                    [&] { return ResolveCommonType(types, construct, &context_.functions); });
  for (BoundExpression*& expression : expressions) expression = Convert(expression, common.oid);
  return common;
}

void TypeConverter::CheckComparable(const BoundExpression& expression, std::string_view operator_kind) {
  if (const BoundExpression* shape = binder_.names.FindRecordShape(expression)) {
    for (const BoundExpression* field : shape->arguments) CheckComparable(*field, operator_kind);
  }
  if (IsComparable(expression.type.oid)) return;
  ThrowAt(expression.location, sqlstate::kUndefinedFunction, "could not identify an {} operator for type {}",
          operator_kind, GetTypeName(expression.type.oid));
}

}  // namespace tusker::sql
