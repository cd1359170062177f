// One call of a function, procedure, trigger or DO block: the session's side of the interpreter.
#pragma once

#include "sql/plpgsql/interpreter.h"
#include "sql/session/active_session.h"

namespace tusker::sql {

// Lives on the stack. The calls of a session form a list, innermost first.
class RoutineCall final : public plpgsql::Host {
 public:
  static constexpr int kMaxDepth = 1000;

  // Throws 54001 past kMaxDepth. `trigger_table` is null unless a trigger makes the call.
  explicit RoutineCall(ActiveSession& session, bool allows_transaction_control = false,
                       const Table* trigger_table = nullptr);
  RoutineCall(const RoutineCall&) = delete;
  RoutineCall& operator=(const RoutineCall&) = delete;
  ~RoutineCall();

  // The result is valid for as long as this object.
  const plpgsql::Program& LoadProgram(const RoutineSignature& signature,
                                      std::span<const Type> argument_types);
  // Applies the program's settings and STRICT. The result is valid for as long as this object.
  Value Run(const plpgsql::Program& program, const plpgsql::Invocation& invocation);
  // How many triggers are running, including this call.
  int GetTriggerDepth() const { return trigger_depth_; }
  // Whether this call or an enclosing one is of a SECURITY DEFINER routine.
  bool IsInSecurityDefiner() const { return is_in_security_definer_; }
  bool AcceptsEarlierSpellings() const { return accepts_earlier_spellings_; }

  ExecutionContext& GetContext() override { return session_.block.GetScope().context; }
  memory::Arena& GetVariableArena() override { return workspace_->arena; }
  memory::Arena& GetScratchArena() override { return workspace_->scratch_arena; }
  const plpgsql::Program& LoadBody(const plpgsql::Program& program) override;
  plpgsql::StatementResult Execute(const plpgsql::StatementRequest& request, plpgsql::RowSink& sink) override;
  std::optional<Error> RunSubtransaction(absl::FunctionRef<void()> body,
                                         absl::FunctionRef<bool(SqlState)> is_handled) override;
  void LockRowType(Oid table_oid) override;
  void TryRerunOutermost() override;
  void EndTransaction(bool is_commit, bool is_chained) override;
  void SendNotice(std::string_view severity, const Error& notice) override;

 private:
  void RunAsStatement(bool allows_stackless_wait, absl::FunctionRef<void()> attempt);
  plpgsql::StatementResult RunQuery(PreparedStatement& statement, std::span<const Value> values,
                                    plpgsql::RowSink& sink);
  plpgsql::StatementResult RunProcedure(PreparedStatement& statement, std::span<const Value> values,
                                        plpgsql::RowSink& sink);
  plpgsql::StatementResult RunUtility(const std::shared_ptr<PreparedStatement>& statement,
                                      std::span<const Value> values, plpgsql::RowSink& sink);
  void RequireVolatile(std::string_view command) const;
  // The relations that the statements around this call are reading or writing.
  std::vector<Oid> ListRelationsInUse() const;
  void RestoreSettings(const SettingsPointer& settings);
  void RestoreOwnSettings(const plpgsql::Program& program, size_t first_name_index);
  void RequireSnapshot();

  ActiveSession& session_;
  RoutineCall* const caller_;
  const Table* const trigger_table_;
  const int depth_;
  const int trigger_depth_;
  bool allows_transaction_control_;
  bool is_in_security_definer_ = caller_ != nullptr && caller_->is_in_security_definer_;
  bool is_volatile_ = true;
  bool accepts_earlier_spellings_ = false;
  BindingRules rules_ = BindingRules::kCurrent;
  bool is_changing_schema_ = false;
  ObjectPool<Workspace>::Entry* workspace_ = nullptr;
  std::shared_ptr<PreparedStatement> program_entry_;
  std::shared_ptr<PreparedStatement> body_entry_;
  std::shared_ptr<const CachedPlan> plan_;  // Of the current or the last statement.
  SettingsPointer initial_settings_;        // Null until the call changes a setting.
};

}  // namespace tusker::sql
