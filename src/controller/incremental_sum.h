#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "common/fault_injection.h"
#include "controller/state_store.h"

namespace tusker::controller {

// Keeps a sum over all databases current, by replacing only the terms of those that have changed. The owner
// holds the sum. No function parks. See journal/fleet-size.md.
template <typename Term>
class IncrementalSum {
 public:
  // Nothing may change `store` after this object has been destroyed.
  explicit IncrementalSum(StateStore& store) : store_(store) { store.WatchChanges(changed_ids_); }
  IncrementalSum(const IncrementalSum&) = delete;
  IncrementalSum& operator=(const IncrementalSum&) = delete;

  // For a term that depends on more than what StateStore::MarkChanged reports. `make_term` may call it.
  void MarkChanged(control::DatabaseId id) { changed_ids_.insert(id); }
  // `add_term` gets the sign 1 or -1.
  void Update(absl::FunctionRef<Term(const DatabaseRecord&)> make_term,
              absl::FunctionRef<void(const Term&, int)> add_term) {
    for (const control::DatabaseId id : std::exchange(changed_ids_, {})) {
      CountRarePath("controller.load_term_updated");
      if (const auto previous = terms_.extract(id)) add_term(previous.mapped(), -1);
      if (const DatabaseRecord* record = store_.FindDatabase(id))
        add_term(terms_[id] = make_term(*record), 1);
    }
  }
  // As of the last Update.
  const Term* FindTerm(control::DatabaseId id) const {
    const auto entry = terms_.find(id);
    return entry != terms_.end() ? &entry->second : nullptr;
  }

 private:
  StateStore& store_;
  std::set<control::DatabaseId> changed_ids_;
  absl::flat_hash_map<control::DatabaseId, Term> terms_;
};

}  // namespace tusker::controller
