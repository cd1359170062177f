#include "transaction/counter/pending_increments.h"

#include <algorithm>

namespace tusker::transaction {

void PendingIncrements::Add(EscrowTable::Pin pin, CounterAmounts changes, CommandId command) {
  increments_.push_back({std::move(pin), std::move(changes), command});
}

CounterAmounts PendingIncrements::GetChanges(TreeId tree, std::string_view key,
                                             CommandId command_limit) const {
  CounterAmounts changes;
  for (const Increment& increment : increments_) {
    if (increment.command < command_limit && increment.overwriting_command >= command_limit &&
        increment.IsOfRow(tree, key)) {
      changes.insert(changes.end(), increment.changes.begin(), increment.changes.end());
    }
  }
  return changes;
}

CommandId PendingIncrements::GetLastCommand(TreeId tree, std::string_view key,
                                            CommandId command_limit) const {
  const auto is_visible = [&](const Increment& increment) {
    return increment.command < command_limit && increment.IsOfRow(tree, key);
  };
  return std::find_if(increments_.rbegin(), increments_.rend(), is_visible)->command;
}

std::optional<CommandId> PendingIncrements::FindFirstHiddenCommand(TreeId tree, std::string_view key,
                                                                   CommandId command_limit) const {
  for (const Increment& increment : increments_) {
    if (increment.command >= command_limit && increment.IsOfRow(tree, key)) return increment.command;
  }
  return std::nullopt;
}

std::vector<const EscrowAccount::RowName*> PendingIncrements::ListUnwrittenRows() const {
  std::vector<const EscrowAccount::RowName*> names;
  for (const Increment& increment : increments_) {
    if (increment.overwriting_command == Visibility::kAllCommands)
      names.push_back(&increment.pin.GetAccount().GetRowName());
  }
  std::ranges::sort(names, [](const auto* left, const auto* right) { return *left < *right; });
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

void PendingIncrements::RecordOverwrite(TreeId tree, std::string_view key, CommandId command) {
  for (Increment& increment : increments_) {
    if (increment.overwriting_command != Visibility::kAllCommands || !increment.IsOfRow(tree, key)) continue;
    increment.overwriting_command = command;
    increment.pin.GetAccount().SetOverwritten(true);
  }
}

void PendingIncrements::UndoOverwrites(CommandId first_command) {
  for (Increment& increment : increments_) {
    if (increment.overwriting_command < first_command ||
        increment.overwriting_command == Visibility::kAllCommands)
      continue;
    increment.overwriting_command = Visibility::kAllCommands;
    increment.pin.GetAccount().SetOverwritten(false);
  }
}

void PendingIncrements::Undo(CommandId first_command) {
  for (; !increments_.empty() && increments_.back().command >= first_command; increments_.pop_back())
    increments_.back().pin.GetAccount().Settle(increments_.back().changes, /*is_committed=*/false);
}

void PendingIncrements::SettleAsCommitted() {
  for (const Increment& increment : increments_)
    increment.pin.GetAccount().Settle(increment.changes, /*is_committed=*/true);
  increments_.clear();
}

}  // namespace tusker::transaction
