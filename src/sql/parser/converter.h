// Converts libpg_query's raw tree to the syntax tree. Internal to the parser.
#pragma once

#include <string>
#include <vector>

#include "common/error.h"
#include "memory/arena.h"
#include "sql/parser/ast_role.h"
#include "sql/parser/ast_routine.h"
#include "sql/parser/deparser.h"
// PostgreSQL's headers come last.
#include "sql/parser/raw_tree.h"

namespace tusker::sql {

// Unwinds to the enclosing statement, which becomes an UnsupportedStatement.
struct UnsupportedFeature {
  std::string_view
      name;  // A static string. If it is empty, the first words of the statement name the feature.
};

[[noreturn]] inline void RefuseFeature(std::string_view name) { throw UnsupportedFeature{name}; }

// Both accept null.
void CheckTablespace(const char* name);
void CheckCompressionMethod(const char* name);

// Null for CURRENT_USER and its like.
inline const char* GetRoleName(const RoleSpec& role) {
  return role.roletype == ROLESPEC_PUBLIC ? "public" : role.rolename;
}

class Converter {
 public:
  Converter(std::string_view text, bool keeps_locations, memory::Arena& arena)
      : text_(text), keeps_locations_(keeps_locations), arena_(arena) {}

  ast::Statement* ConvertTopLevel(const RawStmt& raw);
  ast::Query* ConvertQuery(const Node* node);
  ast::Expression* ConvertExpression(const Node* node);  // Null for null.
  ast::TypeName ConvertTypeName(const TypeName& raw);

 private:
  // Bounds the recursion.
  class DepthGuard {
   public:
    explicit DepthGuard(Converter& converter);
    ~DepthGuard() { --depth_; }

   private:
    int& depth_;
  };

  template <typename Raw, typename Convert>
  auto ConvertList(const List* list, Convert convert) {
    const auto items = GetItems<Raw>(list);
    auto results = arena_.NewArray<decltype(convert(items[0]))>(items.size());
    for (size_t index = 0; index < items.size(); ++index) results[index] = convert(items[index]);
    return results;
  }
  template <typename T>
  std::span<T> CopyArray(const std::vector<T>& items) {
    const std::span<T> copy = arena_.NewArray<T>(items.size());
    std::copy(items.begin(), items.end(), copy.begin());
    return copy;
  }
  template <typename T>
  T* NewStatement(std::string_view command_tag) {
    T* statement = arena_.New<T>();
    statement->command_tag = command_tag;
    return statement;
  }
  std::string_view CopyString(const char* text) { return text == nullptr ? "" : arena_.Copy(text); }
  int GetLocation(int location) const { return keeps_locations_ ? location : -1; }
  [[noreturn]] void ThrowSyntaxError(int location, std::string message) const;

  // convert_expression.cc
  ast::NameList ConvertNames(const List* list);
  ast::QualifiedName ConvertQualifiedName(ast::NameList names, int location = -1);
  ast::QualifiedName ConvertRelationName(const RangeVar& raw);
  ast::ExpressionList ConvertExpressions(const List* list);
  ast::Expression* NewExpression(ast::ExpressionKind kind, int location,
                                 std::initializer_list<const Node*> arguments = {});
  ast::Expression* WrapExpression(ast::ExpressionKind kind, int location, ast::Expression* argument);
  ast::Expression* ConvertConstant(const A_Const& raw);
  ast::Expression* ConvertColumn(const ColumnRef& raw);
  ast::Expression* ConvertOperator(const A_Expr& raw);
  ast::Expression* ConvertOperatorWithList(ast::ExpressionKind kind, const A_Expr& raw, bool is_negated);
  ast::ExpressionList SpreadVariadicArgument(ast::ExpressionList arguments);
  ast::Expression* ConvertCall(const FuncCall& raw);
  ast::Expression* ConvertCase(const CaseExpr& raw);
  ast::Expression* ConvertSubquery(const SubLink& raw);
  ast::Expression* ConvertIndirection(const A_Indirection& raw);
  ast::Expression* ConvertSubscripts(ast::Expression* array, std::span<const Node* const> subscripts);
  ast::Expression* ConvertValueFunction(const SQLValueFunction& raw);
  std::span<ast::SortKey> ConvertSortKeys(const List* list);
  ast::Window ConvertWindow(const WindowDef& raw);

  // convert_query.cc
  ast::Query* ConvertSelect(const SelectStmt& raw, bool allows_into);
  ast::Query* ConvertInsert(const InsertStmt& raw);
  ast::Query* NewModification(ast::QueryKind kind, const RangeVar& target, const WithClause* with,
                              const List* returning);
  void ConvertWith(const WithClause* raw, ast::Query& query);
  void ConvertGroupBy(const List* list, ast::Query& query);
  std::span<ast::Target> ConvertTargets(const List* list);
  std::span<ast::FromItem*> ConvertFromList(const List* list);
  ast::FromItem* ConvertFromItem(const Node* node);
  void ConvertFunctionItem(const RangeFunction& raw, ast::FromItem& item);
  void ConvertAlias(const Alias* raw, ast::FromItem& item);
  std::span<ast::Assignment> ConvertAssignments(const List* list);
  ast::IndexElement ConvertIndexElement(const IndexElem* raw);
  std::span<ast::IndexElement> ConvertIndexElements(const List* list);
  std::span<ast::QualifiedName> ConvertRelationNames(const List* list);

  // convert_statement.cc
  ast::Statement* ConvertStatement(const Node* node);
  ast::Statement* ConvertQueryStatement(const Node* node);
  ast::Statement* ConvertTransaction(const TransactionStmt& raw);
  ast::Statement* ConvertSet(const VariableSetStmt& raw);
  ast::Statement* ConvertPrepare(const PrepareStmt& raw);
  ast::Statement* ConvertCopy(const CopyStmt& raw);
  ast::Statement* ConvertCursorStatement(const Node* node);
  std::string_view ConvertSettingValue(const Node* node);
  std::string_view ConvertSettingName(const char* name);
  ast::Option ConvertOption(const DefElem* raw);
  std::span<ast::Option> ConvertOptions(const List* list);

  // convert_routine.cc. ConvertRoutineStatement returns null for any other statement.
  ast::Statement* ConvertRoutineStatement(const Node* node);
  ast::Statement* ConvertCreateRoutine(const CreateFunctionStmt& raw);
  ast::Statement* ConvertCreateTrigger(const CreateTrigStmt& raw);
  ast::Statement* ConvertObjectAction(ObjectType type, ast::ObjectAction action, const Node* object,
                                      const char* value, const DropStmt* drop = nullptr);
  ast::RoutineType ConvertRoutineType(const TypeName& raw);
  std::span<ast::RoutineParameter> ConvertRoutineParameters(const List* list);
  ast::RoutineAttributes ConvertRoutineAttributes(const List* list);
  std::span<ast::RoutineName> ConvertRoutineNames(ObjectType type, std::span<const Node* const> objects);
  static ast::RoutineName::Kind GetRoutineKind(ObjectType type);

  // convert_role.cc. ConvertRoleStatement returns null for any other statement.
  ast::Statement* ConvertRoleStatement(const Node* node);
  std::string_view ConvertRoleName(const RoleSpec* raw);
  ast::NameList ConvertRoleNames(const List* list);
  ast::NameList ConvertPrivilegeNames(const List* list);
  ast::RoleStatement* NewRoleChange(std::string_view name, const List* options, bool is_creation = false);
  ast::GrantStatement* ConvertGrant(const GrantStmt& raw);

  // convert_policy.cc. Returns null for any other statement.
  ast::Statement* ConvertPolicyStatement(const Node* node);

  // convert_extension.cc. Returns null for any other statement.
  ast::Statement* ConvertExtensionStatement(const Node* node);

  // convert_ddl.cc. ConvertSchemaChange returns null for any other statement.
  ast::Statement* ConvertSchemaChange(const Node* node);
  ast::Statement* ConvertCreateTable(const CreateStmt& raw);
  ast::Statement* ConvertCreateTableAs(const IntoClause& into, ast::Query* query, bool if_not_exists);
  ast::Statement* ConvertCreateIndex(const IndexStmt& raw);
  ast::Statement* ConvertCreateView(const ViewStmt& raw);
  ast::Statement* ConvertAlterEnum(const AlterEnumStmt& raw);
  ast::Statement* ConvertTypeStatement(const Node* node);  // Null for another statement.
  ast::Statement* ConvertAlterTable(const AlterTableStmt& raw);
  ast::Statement* ConvertRename(const RenameStmt& raw);
  ast::Statement* ConvertDrop(const DropStmt& raw);
  ast::AlterTableAction ConvertColumnHint(const AlterTableCmd& raw);
  ast::Statement* ConvertVacuum(const VacuumStmt& raw);
  ast::Statement* ConvertReindex(const ReindexStmt& raw);
  ast::AlterTableAction ConvertAlterTableAction(const AlterTableCmd& raw);
  ast::ColumnDefinition ConvertColumnDefinition(const ColumnDef& raw);
  ast::Constraint ConvertConstraint(const Constraint& raw);
  ast::ObjectName ConvertObjectName(ObjectType type, const RangeVar* relation, const Node* object);

  std::string_view text_;
  std::string_view statement_text_;
  bool keeps_locations_;
  memory::Arena& arena_;
  int depth_ = 0;
};

}  // namespace tusker::sql
