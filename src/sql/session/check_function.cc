#include "sql/session/check_function.h"

#include <algorithm>

#include "pgwire/restore_setting.h"
#include "sql/catalog/privileges.h"
#include "sql/functions/function.h"
#include "sql/session/active_session.h"
#include "sql/table/table_checker.h"

namespace tusker::sql {
namespace {

constexpr OutputColumn kColumns[] = {{"object_name", oid::kText},
                                     {"problem", oid::kText},
                                     {"violation_count", oid::kInt8},
                                     {"example", oid::kText}};
using ProblemRow = std::array<Value, std::size(kColumns)>;

class ProblemGenerator final : public RowGenerator {
 public:
  explicit ProblemGenerator(std::span<const ProblemRow> rows) : rows_(rows) {}

  bool GenerateRow(memory::Arena& /*row_arena*/, Value* columns) override {
    if (rows_.empty()) return false;
    std::copy(rows_[0].begin(), rows_[0].end(), columns);
    rows_ = rows_.subspan(1);
    return true;
  }

 private:
  std::span<const ProblemRow> rows_;
};

RowGenerator* OpenProblems(const FunctionCall& call, const Value* arguments) {
  ActiveSession& session = static_cast<SessionContext&>(call.context).GetSession();
  if (!PrivilegeChecker(session.context.GetLatestCatalogSnapshot(), session.context).IsOwner())
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied for function tusker_check");
  std::vector<TableProblem> problems;
  const auto check_table = [&] {
    problems = CheckTable(session.block.GetScope().context, arguments[0].GetInteger());
  };
  // A restore builds the indexes before it enables row-level security.
  if (session.context.FindSetting(pgwire::kRestoreSettingName) == "on") {
    session.context.RunAsOwner(/*runs_routines=*/true, check_table);
  } else {
    check_table();
  }
  const std::span<ProblemRow> rows = call.arena.NewArray<ProblemRow>(problems.size());
  std::transform(problems.begin(), problems.end(), rows.begin(), [&](const TableProblem& problem) {
    return ProblemRow{Value::FromBytes(call.arena.Copy(problem.object_name)),
                      Value::FromBytes(problem.description), Value::FromInteger(problem.violation_count),
                      problem.example.empty() ? Value() : Value::FromBytes(call.arena.Copy(problem.example))};
  });
  return call.arena.New<ProblemGenerator>(rows);
}

constexpr Function kFunctions[] = {
    DefineSet("tusker_check", {oid::kRegclass}, oid::kRecord, OpenProblems, kColumns).Volatile()};

}  // namespace

void RegisterCheckFunction() { RegisterFunctions(kFunctions); }

}  // namespace tusker::sql
