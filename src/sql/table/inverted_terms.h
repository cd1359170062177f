// The terms of an inverted index, which stands for GIN. It is a disk format.
//
// A row has one entry for each distinct term of each key that is not NULL. The entry's key is the term and
// the table's key, and its row is a locator (key_codec.h). A term starts with the position of its index key,
// and is never a prefix of another term.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "memory/accountant.h"
#include "sql/catalog/descriptors.h"
#include "sql/functions/function.h"

namespace tusker::sql {

enum class TermKind : uint8_t {
  kScalar,     // The first bytes of the value's key.
  kArray,      // The hash of each element's key, or of nothing for an empty array.
  kJsonb,      // Those of kJsonbPath, and the hash of each key or string at the top level.
  kJsonbPath,  // The hash of each scalar with the keys that lead to it.
  kTrigram,    // Each trigram, in UTF-8.
};

// One key of an inverted index.
struct TermSource {
  static TermSource ForKey(const Index& index, size_t position);

  TermKind kind = TermKind::kScalar;
  Representation representation = Representation::kInteger;
  char position = 0;
};

// The terms of one row. Its memory is charged.
class TermSet {
 public:
  explicit TermSet(memory::Accountant& accountant) : reservation_(accountant, memory::Consumer::kOperators) {}

  void AddTerms(TermSource source, Value value);
  // Sorts the terms and removes duplicates.
  void Finish();
  const std::vector<std::string>& GetTerms() const { return terms_; }

 private:
  void AddTerm(std::string term);

  memory::Reservation reservation_;
  std::vector<std::string> terms_;
};

// A condition on a row's terms. Every row that satisfies the SQL condition satisfies it, and others may too.
struct TermQuery {
  enum class Kind : uint8_t {
    kThreshold,  // At least `min_count` of `children`.
    kTerm,       // The term `lower`.
    kRange,      // A term in [lower, upper).
  };

  // Simplifies, so that neither a child nor the result of MatchesAll or MatchesNone has trivial children.
  static TermQuery MakeThreshold(std::vector<TermQuery> children, int64_t min_count);
  static TermQuery MakeAnd(std::vector<TermQuery> children);
  static TermQuery MakeOr(std::vector<TermQuery> children) { return MakeThreshold(std::move(children), 1); }

  bool MatchesAll() const { return kind == Kind::kThreshold && min_count == 0; }
  bool MatchesNone() const { return min_count > children.size(); }

  Kind kind = Kind::kThreshold;
  std::string lower;  // The range of the entries, also for kTerm.
  std::string upper;
  size_t min_count = 0;
  std::vector<TermQuery> children;
  double estimated_count = 0;  // Of rows. See EstimateAndOrder in inverted_search.h.
};

// Whether an index can evaluate `key OPERATOR operand`, or with `is_commuted`, `operand OPERATOR key`.
bool IsSearchOperator(TermKind kind, const Function& function, bool is_commuted);
// Requires IsSearchOperator. `reservation` grows by the size of the result. An operand with too many terms
// gives a query that matches more rows.
TermQuery MakeTermQuery(TermSource source, const Function& function, bool is_commuted, Value operand,
                        FunctionContext& context, memory::Reservation& reservation);

}  // namespace tusker::sql
