#include "sql/table/constraint_events.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <vector>

#include "sql/catalog/privileges.h"
#include "sql/catalog/table_access.h"
#include "sql/catalog/temporary_schemas.h"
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
class DeferredConstraints final : public CatalogTransaction::Attachment {
 public:
  explicit DeferredConstraints(ExecutionContext& context)
      : events_(context.spill_space, context.accountant) {}

  uint32_t GetMark() const override { return next_position_; }
  void RollbackTo(uint32_t mark) override {
    while (!modes_.empty() && modes_.back().position >= mark) modes_.pop_back();
    if (mark >= next_position_) return;
    while (!undone_ranges_.empty() && undone_ranges_.back().end >= mark) {
      mark = std::min(mark, undone_ranges_.back().begin);
      undone_ranges_.pop_back();
    }
    undone_ranges_.push_back({mark, next_position_});
  }

  void AddEvent(const ConstraintEvent& event) {
    events_.Append(Encode(PositionedEvent{next_position_++, event}));
  }
  // In order, without the events that were rolled back.
  void VisitEvents(absl::FunctionRef<void(const ConstraintEvent&)> visit) {
    events_.VisitRecords([&](std::string_view record) {
      const PositionedEvent stored = Decode<PositionedEvent>(record).value();
      const auto range = std::ranges::upper_bound(undone_ranges_, stored.position, {}, &PositionRange::end);
      if (range == undone_ranges_.end() || stored.position < range->begin) visit(stored.event);
    });
  }

  // A `constraint_oid` of 0 means all.
  void SetMode(Oid constraint_oid, bool is_deferred) {
    modes_.push_back({next_position_++, constraint_oid, is_deferred});
  }
  bool IsDeferred(const Constraint& constraint) const {
    const auto mode = std::find_if(modes_.rbegin(), modes_.rend(), [&](const Mode& each) {
      return each.constraint_oid == 0 || each.constraint_oid == constraint.oid;
    });
    return mode == modes_.rend() ? constraint.is_initially_deferred : mode->is_deferred;
  }

 private:
  // Events and modes are numbered together, and no position is used twice.
  struct PositionedEvent {
    uint32_t position = 0;
    ConstraintEvent event;
    TUSKER_FIELDS(position, event)
  };
  struct Mode {
    uint32_t position;
    Oid constraint_oid;
    bool is_deferred;
  };
  struct PositionRange {
    uint32_t begin;
    uint32_t end;
  };

  RecordQueue events_;
  std::vector<Mode> modes_;                   // From SET CONSTRAINTS.
  std::vector<PositionRange> undone_ranges_;  // Ascending. Events that have spilled cannot be removed.
  uint32_t next_position_ = 0;
};

DeferredConstraints& GetDeferredConstraints(ExecutionContext& context) {
  std::unique_ptr<CatalogTransaction::Attachment>& attachment = context.catalog.attachment;
  if (attachment == nullptr) attachment = std::make_unique<DeferredConstraints>(context);
  return static_cast<DeferredConstraints&>(*attachment);
}

// One event, with the descriptors that it names.
class EventHandler {
 public:
  EventHandler(ExecutionContext& context, const ConstraintEvent& event) : context_(context), event_(event) {
    context.transaction.CheckInterruption();
    Resolve(TableLockMode::kRowShare);
  }

  // For the end of the statement.
  void Run(ConstraintEventQueue& queue) {
    if (constraint_ == nullptr) return;
    if (event_.kind == Kind::kKeyWritten) {
      if (!IsDeferred(context_, *constraint_)) Check();
      return DeferEvent(context_, event_);
    }
    const ReferentialAction action = event_.kind == Kind::kChildWritten    ? ReferentialAction::kNoAction
                                     : event_.kind == Kind::kParentDeleted ? constraint_->on_delete
                                                                           : constraint_->on_update;
    if (action == ReferentialAction::kNoAction && IsDeferred(context_, *constraint_)) {
      DeferEvent(context_, event_);
    } else if (action == ReferentialAction::kNoAction) {
      Check();
    } else if (action == ReferentialAction::kRestrict) {
      RequireNoChildren();
      AdvancePastRemovedChildren(context_, *program_, *constraint_, key_);
    } else if (Resolve(TableLockMode::kRowExclusive)) {
      ChangeChildren(action, queue);
      AdvancePastRemovedChildren(context_, *program_, *constraint_, key_);
      // The default may be the key that is gone. So may a new key, once char(n) has dropped its trailing
      // spaces.
      if (action == ReferentialAction::kSetDefault ||
          (action == ReferentialAction::kCascade && event_.kind != Kind::kParentDeleted &&
           constraint_->has_linked_char_and_text))
        Check();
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

  // For kKeyWritten. See CheckKeyAtCommit.
  transaction::TransactionId RunLastKeyCheck() {
    return constraint_ != nullptr ? CheckKeyAtCommit(context_, *child_, *constraint_, event_.key) : 0;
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
    if (event_.kind == Kind::kChildWritten) ConvertToParentTypes(*child_, *constraint_, GetParent(), key_);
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

  // Only the event of a row that breaks MATCH FULL has one.
  bool HasNullKey() const { return std::ranges::any_of(key_, &Value::IsNull); }

  void Check(bool is_at_commit = false) {
    if (event_.kind == Kind::kKeyWritten) {
      // Nobody waits for the entry of a deferrable constraint, so only its last check is protected.
      CheckDeferrableKey(context_, *child_, *constraint_, event_.key,
                         constraint_->is_deferrable ? transaction::ReadProtection::kNone
                                                    : transaction::ReadProtection::kOwnEntry);
      AdvancePastRemovedDuplicates(context_, *child_, *constraint_, event_.key);
      return;
    }
    if (HasNullKey()) return RequireNoChildren();
    ParentLookup lookup;
    lookup.Open(context_, *constraint_);
    if ((is_at_commit && lookup.LockLatestParent(key_)) || lookup.LockParent(key_)) return;
    RequireNoChildren();
    if (!is_at_commit) AdvancePastRemovedChildren(context_, *program_, *constraint_, key_);
  }

  void RequireNoChildren() {
    LockChildRows(context_, *program_, *constraint_, key_, RowLockMode::kKeyShare,
                  [&](std::string_view child_key, auto) -> bool {
                    if (!context_.transaction.PrepareToReport(child_->tree_id, child_key)) return true;
                    if (HasNullKey()) throw MakePartialKeyError(context_, *child_, *constraint_);
                    if (event_.kind == Kind::kChildWritten) {
                      throw MakeMissingParentError(context_, *child_, *constraint_, GetParent(), key_);
                    }
                    throw MakeStillReferencedError(context_, *child_, *constraint_, GetParent(), key_);
                  });
  }

  // The action runs as the child's owner, with its BEFORE triggers, defaults and checks. A temporary table
  // that another role has created must not give that role's code the rights of the database's owner.
  void ChangeChildren(ReferentialAction action, ConstraintEventQueue& queue) {
    if (context_.functions.referential_action_depth++ == 0)
      context_.functions.referential_action_caller_oid = GetCurrentRoleOid(context_.functions);
    const absl::Cleanup end_action = [this] { --context_.functions.referential_action_depth; };
    const bool is_owned =
        !IsTemporarySchema(*snapshot_, child_->schema_oid) || child_->creator_role_oid == kOwnerRoleOid;
    const bool runs_routines =
        !child_->triggers.empty() || program_->CallsRoutines() || action == ReferentialAction::kSetDefault;
    if (!is_owned || (!runs_routines && program_->checks.empty())) return WriteChildren(action, queue);
    context_.functions.RunAsOwner(runs_routines, [&] { WriteChildren(action, queue); });
  }

  void WriteChildren(ReferentialAction action, ConstraintEventQueue& queue) {
    const bool is_delete = event_.kind == Kind::kParentDeleted;
    RowWriter writer;
    writer.Open(context_, *child_, &queue);
    if (is_delete && action == ReferentialAction::kCascade) {
      writer.BeginStatement({trigger_type::kDelete});
      LockChildRows(context_, *program_, *constraint_, key_, RowLockMode::kUpdate,
                    [&](std::string_view key, transaction::RowView row) {
                      RequireWritable(*child_);
                      writer.Delete(key, row);
                      return true;
                    });
      return writer.EndStatement();
    }
    const std::vector<int>& columns = is_delete && !constraint_->on_delete_columns.empty()
                                          ? constraint_->on_delete_columns
                                          : constraint_->columns;
    writer.BeginStatement({trigger_type::kUpdate, columns});
    std::vector<Value> new_row(child_->columns.size());
    memory::Arena arena(context_.accountant, memory::Consumer::kOperators);
    LockChildRows(context_, *program_, *constraint_, key_, RowLockMode::kNoKeyUpdate,
                  [&](std::string_view key, transaction::RowView row) {
                    RequireWritable(*child_);
                    arena.Reset();
                    for (size_t position = 0; position < columns.size(); ++position) {
                      new_row[columns[position]] = ComputeNewValue(action, columns, position, arena);
                    }
                    writer.Update(key, row, new_row, columns);
                    return true;
                  });
    writer.EndStatement();
  }

  Value ComputeNewValue(ReferentialAction action, std::span<const int> columns, size_t position,
                        memory::Arena& arena) {
    const Column& column = child_->columns[columns[position]];
    if (action == ReferentialAction::kSetNull)
      return CastValue({}, column.type_oid, column.GetType(), CastContext::kAssignment, context_.functions,
                       arena);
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
  const ConstraintEvent& event_;
  std::shared_ptr<const CatalogSnapshot> snapshot_;
  const Table* child_ = nullptr;
  const Constraint* constraint_ = nullptr;
  const WriteProgram* program_ = nullptr;
  std::vector<Value> key_;
};

}  // namespace

uint64_t GetKeyLayout(const Table& table, std::span<const int> columns) {
  uint64_t layout = 0;
  for (const int column : columns) {
    // A foreign key may link char(n) and text, which have the same stored form.
    const Oid type = table.columns[column].type_oid;
    layout = 31 * layout + static_cast<uint64_t>(GetRepresentation(type == oid::kBpchar ? oid::kText : type));
  }
  return layout;
}

bool IsDeferred(ExecutionContext& context, const Constraint& constraint) {
  if (!constraint.is_deferrable) return false;
  if (context.catalog.attachment == nullptr) return constraint.is_initially_deferred;
  return GetDeferredConstraints(context).IsDeferred(constraint);
}

void DeferEvent(ExecutionContext& context, const ConstraintEvent& event) {
  GetDeferredConstraints(context).AddEvent(event);
}

void ConstraintEventQueue::Add(ExecutionContext& context, const ConstraintEvent& event) {
  if (records_ == nullptr) records_ = std::make_unique<RecordQueue>(context.spill_space, context.accountant);
  records_->Append(Encode(event));
}

void ConstraintEventQueue::Process(ExecutionContext& context) {
  while (const std::unique_ptr<RecordQueue> records = std::move(records_)) {
    records->VisitRecords([&](std::string_view record) {
      const ConstraintEvent event = Decode<ConstraintEvent>(record).value();
      if (event.kind == Kind::kTriggerCall) return GetTriggerRunner(context).FireQueued(event.key);
      EventHandler(context, event).Run(*this);
    });
  }
}

TriggerRunner& ConstraintEventQueue::GetTriggerRunner(ExecutionContext& context) {
  if (triggers_ == nullptr) triggers_ = std::make_unique<TriggerRunner>(context);
  return *triggers_;
}

// Foreign keys come first, because they may wait for a row. A committing transaction waits for no lock.
void CheckDeferredConstraints(ExecutionContext& context) {
  transaction::Transaction& transaction = context.transaction;
  DeferredConstraints& deferred = GetDeferredConstraints(context);
  transaction.SetCommitting(false);  // In a rerun.
  bool has_keys = false;
  deferred.VisitEvents([&](const ConstraintEvent& event) {
    if (event.kind != Kind::kKeyWritten) return EventHandler(context, event).CheckAtCommit();
    has_keys = true;
  });
  while (has_keys) {
    transaction.SetCommitting(true);
    transaction::TransactionId older_writer = 0;
    deferred.VisitEvents([&](const ConstraintEvent& event) {
      if (event.kind == Kind::kKeyWritten && older_writer == 0)
        older_writer = EventHandler(context, event).RunLastKeyCheck();
    });
    if (older_writer == 0) return;
    transaction.SetCommitting(false);
    transaction.WaitForWriter(older_writer);
  }
}

// The events stay queued: a rollback to a savepoint may undo what satisfies them now.
void RunDeferredChecks(ExecutionContext& context, std::span<const Oid> constraint_oids) {
  if (context.catalog.attachment == nullptr) return;
  GetDeferredConstraints(context).VisitEvents(
      [&](const ConstraintEvent& event) { EventHandler(context, event).CheckIfListed(constraint_oids); });
}

void SetConstraintMode(ExecutionContext& context, std::span<const Oid> constraint_oids, bool is_deferred) {
  if (!is_deferred) RunDeferredChecks(context, constraint_oids);
  DeferredConstraints& deferred = GetDeferredConstraints(context);
  for (const Oid constraint_oid : constraint_oids) deferred.SetMode(constraint_oid, is_deferred);
  if (constraint_oids.empty()) deferred.SetMode(0, is_deferred);
}

}  // namespace tusker::sql
