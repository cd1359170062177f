#pragma once

#include <absl/functional/function_ref.h>

#include "sql/table/write_program.h"

namespace tusker::sql {

// The entries of one row in an inverted index.
class InvertedEntries {
 public:
  using Visitor = absl::FunctionRef<void(std::string_view key, transaction::RowView row)>;

  // state.columns holds the index's input columns. `table_key` must outlive the object.
  InvertedEntries(memory::Accountant& accountant, const IndexProgram& index, EvaluationState state,
                  std::string_view table_key);

  // Leaves out the entries that `excluded` has too.
  void Visit(Visitor visit, const InvertedEntries* excluded = nullptr) const;

 private:
  TermSet terms_;
  std::string_view table_key_;
};

}  // namespace tusker::sql
