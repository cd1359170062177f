// The parts of the binder that concern user-defined routines: their calls and their variables. Internal.
#pragma once

#include <optional>
#include <vector>

#include "sql/binder/binder_part.h"
#include "sql/binder/variables.h"
#include "sql/catalog/routine.h"

namespace tusker::sql {

class RoutineBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  // bind_routine_call.cc

  // Returns nothing if no user-defined routine has the call's name, or the call is a special form such as
  // date(x). Otherwise the result may still be a built-in function. In `from_item`, a routine is a
  // set-returning function in any case.
  std::optional<ResolvedCall> ResolveCall(const ast::Expression& syntax,
                                          const ast::FromItem* from_item = nullptr);
  std::vector<const Routine*> FindCalledRoutines(const ast::Expression& syntax) const;

  // bind_variable.cc

  // For a kColumn, kStar or kParameter. Returns null if it does not mean a variable.
  BoundExpression* BindVariable(const ast::Expression& syntax);
  // A kRow with the fields of a record variable or of a routine's result, or null.
  const BoundExpression* FindRecordShape(const BoundExpression& expression);
  const BoundExpression* MakeRecordShape(RowShape fields);
  // The inverse. `shape` may be null.
  RowShape DescribeRecordShape(const BoundExpression* shape);
  RowField DescribeField(std::string_view name, BoundExpression* value);

 private:
  struct Candidate;

  std::optional<Candidate> MatchArguments(const Routine& routine, const ast::Expression& syntax,
                                          std::span<BoundExpression* const> arguments);
  std::vector<Candidate> FindCandidates(std::span<const Routine* const> routines,
                                        const ast::Expression& syntax,
                                        std::span<BoundExpression* const> arguments);
  bool PrecedesBuiltins(const Routine& routine) const;
  bool IsSpecialForm(const ast::Expression& syntax, std::span<const Candidate> candidates,
                     std::span<const Oid> types) const;
  ResolvedCall BindCandidate(const Candidate& candidate, ResolvedFunction resolved,
                             std::span<BoundExpression* const> written_arguments,
                             const ast::FromItem* from_item);
  const Table* FindRowType(RoutineType type, const RoutineSignature& signature,
                           std::span<BoundExpression* const> arguments);
  std::vector<RowField> GetResultFields(const Routine& routine, const ResolvedFunction& resolved,
                                        std::span<BoundExpression* const> arguments,
                                        const ast::FromItem* from_item);
  bool AreVariablesVisible() const;
  bool IsColumn(const ast::Expression& syntax);
  BoundExpression* FindVariable(std::string_view label, std::string_view name, int location);
};

}  // namespace tusker::sql
