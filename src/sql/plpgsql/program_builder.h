// The variables and name scopes of a program that is being compiled. Internal to this directory.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/parser/ast_statement.h"
#include "sql/plpgsql/program.h"

namespace tusker::sql::plpgsql {

class ProgramBuilder {
 public:
  struct Scope {
    std::string_view label;
    bool is_loop = false;
    std::vector<std::pair<std::string_view, Slot>> names;
  };

  // Opens the outermost scope, which has `routine_name` as its label.
  ProgramBuilder(std::string_view routine_name, const BindContext& context, memory::Arena& arena);

  Program& GetProgram() const { return program_; }
  const BindContext& GetContext() const { return context_; }
  memory::Arena& GetArena() const { return arena_; }
  // Reset by the next call that parses SQL.
  memory::Arena& GetSyntaxArena() { return syntax_arena_; }
  const Program& Finish(const Statement* block);

  // Makes declarations obey shadowed_variables of plpgsql.extra_errors.
  void EnableExtraChecks();

  void OpenScope(std::string_view label, bool is_loop = false) { scopes_.push_back({label, is_loop}); }
  void CloseScope() { scopes_.pop_back(); }
  // Without a label, the innermost loop. Null if there is none. Never the outermost scope.
  const Scope* FindEnclosingScope(std::string_view label) const;

  // The variable has no name in any scope yet.
  Slot AddVariable(Variable variable);
  // Throws 42601 if the innermost scope has the name.
  void AddName(std::string_view name, Slot slot);
  Slot DeclareVariable(const Variable& variable);
  // An empty `label` means any scope.
  Slot FindVariable(std::string_view label, std::string_view name) const;
  const Variable& GetVariable(Slot slot) const { return variables_[slot]; }
  // A variable of `type`, or of the row type of `table` unless that is null.
  Variable MakeVariable(std::string_view name, Type type, const Table* table,
                        TableReference reference = TableReference::kOid) const;
  const TypeSource* MakeTypeSource(const Table& table, std::string_view column_name,
                                   TableReference reference) const;

  // Both check the syntax. `syntax` receives the tree, unless it is null.
  const Fragment* MakeStatement(std::string_view text, const ast::Statement** syntax = nullptr);
  const Fragment* MakeExpression(std::string_view text);

  template <typename T>
  std::span<const T> CopyArray(const std::vector<T>& items) const {
    const std::span<T> copy = arena_.NewArray<T>(items.size());
    std::copy(items.begin(), items.end(), copy.begin());
    return copy;
  }

 private:
  Fragment* MakeFragment(std::string_view text);
  const ast::Statement& ParseFragment(const Fragment& fragment);
  void CompileIfSimple(const ast::Query& query, Fragment& fragment);
  void AnalyzeArrayUses(const BoundExpression& expression, Fragment& fragment);

  const BindContext& context_;
  memory::Arena& arena_;
  memory::Arena syntax_arena_;
  Program& program_;
  BoundStatement& expressions_;  // Owns the bound trees of Fragment::compiled.
  std::vector<Variable> variables_;
  std::vector<Scope> scopes_;
  bool refuses_shadowing_ = false;
};

}  // namespace tusker::sql::plpgsql
