#include "sql/table/constraint_events.h"

#include <algorithm>
#include <vector>

#include "sql/expression/execution_context.h"
#include "sql/functions/cast.h"
#include "sql/table/deferrable_key.h"
#include "sql/table/foreign_key.h"
#include "sql/table/row_writer.h"
#include "sql/table/table_writer.h"

namespace tusker::sql {
namespace {

using Kind = ConstraintEvent::Kind;
using transaction::RowLockMode;
using transaction::TableLockMode;

// What a transaction keeps for its deferrable constraints.
struct DeferredConstraints : CatalogTransaction::Attachment {
  explicit DeferredConstraints(ExecutionContext& context) : events(context.spill_space, context.accountant) {}

  struct Mode {
    Oid constraint_oid;  // 0: all.
    bool is_deferred;
  };

  uint32_t GetMark() const override { return modes.size(); }
  void RollbackTo(uint32_t mark) override { modes.resize(std::min<size_t>(mark, modes.size())); }

  RecordQueue events;
  bool has_written_keys = false;
  std::vector<Mode> modes;  // From SET CONSTRAINTS, in order.
};

DeferredConstraints& GetDeferredConstraints(ExecutionContext& context) {
  std::unique_ptr<CatalogTransaction::Attachment>& attachment = context.catalog.attachment;
  if (attachment == nullptr) attachment = std::make_unique<DeferredConstraints>(context);
  return static_cast<DeferredConstraints&>(*attachment);
}

// One event, with the descriptors that it names.
class EventHandler {
 public:
  EventHandler(ExecutionContext& context, std::string_view record)
      : context_(context), record_(record), event_(Decode<ConstraintEvent>(record).value()) {
    context.transaction.CheckInterruption();
    Resolve(TableLockMode::kRowShare);
  }

  // For the end of the statement.
  void Run(ConstraintEventQueue& queue) {
    if (constraint_ == nullptr) return;
    if (event_.kind == Kind::kKeyWritten) {
      if (!IsDeferred(context_, *constraint_)) Check();
      GetDeferredConstraints(context_).has_written_keys = true;
      return GetDeferredConstraints(context_).events.Append(record_);
    }
    const ReferentialAction action = event_.kind == Kind::kChildWritten    ? ReferentialAction::kNoAction
                                     : event_.kind == Kind::kParentDeleted ? constraint_->on_delete
                                                                           : constraint_->on_update;
    if (action == ReferentialAction::kNoAction && IsDeferred(context_, *constraint_)) {
      GetDeferredConstraints(context_).events.Append(record_);
    } else if (action == ReferentialAction::kNoAction) {
      Check();
    } else if (action == ReferentialAction::kRestrict) {
      RequireNoChildren();
    } else if (Resolve(TableLockMode::kRowExclusive)) {
      ChangeChildren(action, queue);
      if (action == ReferentialAction::kSetDefault) Check();  // The default may be the key that is gone.
    }
  }

  // An empty `constraint_oids` means all.
  void CheckIfListed(std::span<const Oid> constraint_oids) {
    if (constraint_ != nullptr &&
        (constraint_oids.empty() ||
         std::count(constraint_oids.begin(), constraint_oids.end(), constraint_->oid) > 0)) {
      Check();
    }
  }

  void CheckAtCommit() {
    if (constraint_ != nullptr) Check(/*is_at_commit=*/true);
  }

 private:
  // Returns false if the constraint has been dropped or retyped.
  bool Resolve(TableLockMode mode) {
    child_ = LockRelatedTable(context_, event_.table_oid, mode, snapshot_);
    constraint_ = child_ == nullptr ? nullptr : child_->FindConstraint(event_.constraint_oid);
    if (constraint_ != nullptr && GetKeyLayout(*child_, constraint_->columns) != event_.key_layout)
      constraint_ = nullptr;
    if (constraint_ == nullptr) return false;
    program_ = &WriteProgram::Get(context_, *child_);
    if (event_.kind != Kind::kKeyWritten) key_ = DecodeKeyValues(event_.key);
    return true;
  }

  std::vector<Value> DecodeKeyValues(std::string_view bytes) const {
    const transaction::RowView row(bytes);
    std::vector<Value> values(constraint_->columns.size());
    for (size_t position = 0; position < values.size(); ++position) {
      if (row.IsNull(position)) continue;
      values[position] =
          DecodeStored(program_->representations[constraint_->columns[position]], row.GetColumn(position));
    }
    return values;
  }

  const Table& GetParent() const { return *snapshot_->FindTable(constraint_->referenced_table_oid); }

  void Check(bool is_at_commit = false) {
    if (event_.kind == Kind::kKeyWritten)
      return CheckDeferrableKey(context_, *child_, *constraint_, event_.key);
    ParentLookup lookup;
    lookup.Open(context_, *constraint_);
    if (is_at_commit && lookup.LockLatestParent(key_)) return;
    if (!lookup.LockParent(key_)) RequireNoChildren();
  }

  void RequireNoChildren() {
    LockChildRows(context_, *program_, *constraint_, key_, RowLockMode::kKeyShare,
                  [&](std::string_view child_key, auto) -> bool {
                    context_.transaction.PrepareToReport(child_->tree_id, child_key);
                    if (event_.kind == Kind::kChildWritten) {
                      throw MakeMissingParentError(context_, *child_, *constraint_, GetParent(), key_);
                    }
                    throw MakeStillReferencedError(context_, *child_, *constraint_, GetParent(), key_);
                  });
  }

  void ChangeChildren(ReferentialAction action, ConstraintEventQueue& queue) {
    const bool is_delete = event_.kind == Kind::kParentDeleted;
    RowWriter writer;
    writer.Open(context_, *child_, &queue);
    if (is_delete && action == ReferentialAction::kCascade) {
      writer.BeginStatement({trigger_type::kDelete});
      LockChildRows(context_, *program_, *constraint_, key_, RowLockMode::kUpdate,
                    [&](std::string_view key, transaction::RowView row) {
                      writer.Delete(key, row);
                      return true;
                    });
      return;
    }
    const std::vector<int>& columns = is_delete && !constraint_->on_delete_columns.empty()
                                          ? constraint_->on_delete_columns
                                          : constraint_->columns;
    writer.BeginStatement({trigger_type::kUpdate, columns});
    std::vector<Value> new_row(child_->columns.size());
    memory::Arena arena(context_.accountant, memory::Consumer::kOperators);
    LockChildRows(context_, *program_, *constraint_, key_, RowLockMode::kNoKeyUpdate,
                  [&](std::string_view key, transaction::RowView row) {
                    arena.Reset();
                    for (size_t position = 0; position < columns.size(); ++position) {
                      new_row[columns[position]] = ComputeNewValue(action, columns, position, arena);
                    }
                    writer.Update(key, row, new_row, columns);
                    return true;
                  });
  }

  Value ComputeNewValue(ReferentialAction action, std::span<const int> columns, size_t position,
                        memory::Arena& arena) {
    const Column& column = child_->columns[columns[position]];
    if (action == ReferentialAction::kSetNull) return {};
    if (action == ReferentialAction::kCascade) {
      const Column& source = GetParent().columns[constraint_->referenced_columns[position]];
      return CastValue(DecodeKeyValues(event_.new_key)[position], source.GetType(), column.GetType(),
                       CastContext::kAssignment, context_.functions, arena);
    }
    const BindContext bind_context = MakeStoredExpressionContext(context_);
    const std::unique_ptr<BoundStatement> statement = MakeExpressionStatement(nullptr, bind_context);
    return EvaluateOnce(*BindColumnDefault(column, bind_context, *statement), context_.functions, arena)
        .CopyTo(arena);
  }

  ExecutionContext& context_;
  std::string_view record_;
  ConstraintEvent event_;
  std::shared_ptr<const CatalogSnapshot> snapshot_;
  const Table* child_ = nullptr;
  const Constraint* constraint_ = nullptr;
  const WriteProgram* program_ = nullptr;
  std::vector<Value> key_;
};

}  // namespace

uint64_t GetKeyLayout(const Table& table, std::span<const int> columns) {
  uint64_t layout = 0;
  for (const int column : columns)
    layout = 31 * layout + static_cast<uint64_t>(GetRepresentation(table.columns[column].type_oid));
  return layout;
}

bool IsDeferred(ExecutionContext& context, const Constraint& constraint) {
  if (!constraint.is_deferrable) return false;
  if (context.catalog.attachment == nullptr) return constraint.is_initially_deferred;
  const std::vector<DeferredConstraints::Mode>& modes = GetDeferredConstraints(context).modes;
  const auto mode = std::find_if(modes.rbegin(), modes.rend(), [&](const DeferredConstraints::Mode& each) {
    return each.constraint_oid == 0 || each.constraint_oid == constraint.oid;
  });
  return mode == modes.rend() ? constraint.is_initially_deferred : mode->is_deferred;
}

void DeferEvent(ExecutionContext& context, const ConstraintEvent& event) {
  GetDeferredConstraints(context).events.Append(Encode(event));
}

void ConstraintEventQueue::Add(ExecutionContext& context, const ConstraintEvent& event) {
  if (records_ == nullptr) records_ = std::make_unique<RecordQueue>(context.spill_space, context.accountant);
  records_->Append(Encode(event));
}

void ConstraintEventQueue::Process(ExecutionContext& context) {
  while (const std::unique_ptr<RecordQueue> records = std::move(records_)) {
    records->VisitRecords([&](std::string_view record) { EventHandler(context, record).Run(*this); });
  }
  if (triggers_ != nullptr) triggers_->Finish();
}

TriggerRunner& ConstraintEventQueue::GetTriggerRunner(ExecutionContext& context) {
  if (triggers_ == nullptr) triggers_ = std::make_unique<TriggerRunner>(context);
  return *triggers_;
}

void CheckDeferredConstraints(ExecutionContext& context) {
  if (GetDeferredConstraints(context).has_written_keys) LockDeferrableKeys(context);
  GetDeferredConstraints(context).events.VisitRecords(
      [&](std::string_view record) { EventHandler(context, record).CheckAtCommit(); });
}

void SetConstraintMode(ExecutionContext& context, std::span<const Oid> constraint_oids, bool is_deferred) {
  // The events stay queued: a rollback to a savepoint may undo what satisfies them now.
  if (!is_deferred) {
    GetDeferredConstraints(context).events.VisitRecords(
        [&](std::string_view record) { EventHandler(context, record).CheckIfListed(constraint_oids); });
  }
  std::vector<DeferredConstraints::Mode>& modes = GetDeferredConstraints(context).modes;
  for (const Oid constraint_oid : constraint_oids) modes.push_back({constraint_oid, is_deferred});
  if (constraint_oids.empty()) modes.push_back({0, is_deferred});
}

}  // namespace tusker::sql
