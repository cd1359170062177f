#pragma once

#include <optional>
#include <vector>

#include "transaction/counter/escrow_table.h"
#include "transaction/version/version.h"

namespace tusker::transaction {

// One transaction's reserved increments. They are in memory only, until its commit writes them. Never parks.
class PendingIncrements {
 public:
  // Every read of the transaction searches them, so further ones are ordinary updates.
  static constexpr size_t kMaxCount = 256;

  ~PendingIncrements() { Undo(/*first_command=*/0); }

  size_t GetCount() const { return increments_.size(); }
  // `changes` are reserved in the pinned account.
  void Add(EscrowTable::Pin pin, CounterAmounts changes, CommandId command);

  // What a read with Visibility::command_limit has to add to the version that it sees.
  CounterAmounts GetChanges(TreeId tree, std::string_view key,
                            CommandId command_limit = Visibility::kAllCommands) const;
  // The command of the last of those changes. Requires one.
  CommandId GetLastCommand(TreeId tree, std::string_view key, CommandId command_limit) const;
  // The command of the row's first increment that `command_limit` hides, if there is one.
  std::optional<CommandId> FindFirstHiddenCommand(TreeId tree, std::string_view key,
                                                  CommandId command_limit) const;
  // The rows that have increments to write, in an order that all transactions share.
  std::vector<const EscrowAccount::RowName*> ListUnwrittenRows() const;

  // `command` has written a version of the row that includes the increments so far.
  void RecordOverwrite(TreeId tree, std::string_view key, CommandId command);
  // These take back the increments, and the overwrites, from `first_command` on.
  void Undo(CommandId first_command);
  void UndoOverwrites(CommandId first_command);
  void SettleAsCommitted();

 private:
  struct Increment {
    bool IsOfRow(TreeId tree, std::string_view key) const {
      const EscrowAccount::RowName& name = pin.GetAccount().GetRowName();
      return name.first == tree && name.second == key;
    }

    EscrowTable::Pin pin;
    CounterAmounts changes;
    CommandId command;
    CommandId overwriting_command = Visibility::kAllCommands;
  };

  std::vector<Increment> increments_;  // Ascending by command.
};

}  // namespace tusker::transaction
