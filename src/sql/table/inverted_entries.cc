#include "sql/table/inverted_entries.h"

#include <algorithm>

namespace tusker::sql {

InvertedEntries::InvertedEntries(memory::Accountant& accountant, const IndexProgram& index,
                                 EvaluationState state, std::string_view table_key)
    : terms_(accountant), table_key_(table_key) {
  if (index.predicate != nullptr && !index.predicate->Evaluate(state).IsTrue()) return;
  for (const IndexProgram::Key& key : index.keys)
    terms_.AddTerms(key.term_source, key.expression->Evaluate(state));
  terms_.Finish();
}

void InvertedEntries::Visit(Visitor visit, const InvertedEntries* excluded) const {
  if (excluded != nullptr && excluded->table_key_ != table_key_) excluded = nullptr;
  transaction::RowBuilder builder;
  AppendVarint(builder.GetColumnBuffer(), table_key_.size());
  builder.EndColumn();
  const transaction::RowView locator = builder.Finish();
  std::string key;
  for (const std::string& term : terms_.GetTerms()) {
    if (excluded == nullptr || !std::ranges::binary_search(excluded->terms_.GetTerms(), term))
      visit(key.assign(term).append(table_key_), locator);
  }
}

}  // namespace tusker::sql
