// Finds out from SQL texts whether running them may change a session beyond its transaction. It errs toward
// true, and runs nothing. See journal/session-resumption.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/catalog_snapshot.h"
#include "sql/parser/lexer.h"

namespace tusker::compute {

// Examines the tokens of one statement, but not the objects that it names.
class SessionChangeDetector {
 public:
  explicit SessionChangeDetector(const sql::Token& first)
      : first_(first), previous_(first), has_change_(IsSessionStatement()) {}

  void AddToken(const sql::Token& token);
  bool IsSessionStatement() const;
  bool HasChange() const { return has_change_; }

 private:
  const sql::Token first_;
  sql::Token previous_;
  bool has_change_;
  bool follows_true_argument_ = false;
  size_t token_count_ = 1;
  std::vector<bool> are_set_config_calls_;  // For each open parenthesis.
};

// Examines the routines, views, triggers and stored expressions that a text can reach. A name stands for
// every object that has it, in any schema.
class IndirectChangeFinder {
 public:
  explicit IndirectChangeFinder(std::shared_ptr<const sql::CatalogSnapshot> catalog);

  // Once either has returned true, both always do: each object is examined only once.
  bool MayChangeSession(std::string_view text);
  bool MayAnyObjectChangeSession();

 private:
  // These two queue the objects that are reached.
  bool ExamineText(std::string_view text, bool is_body);
  bool ExamineObject(sql::Oid oid);
  bool ExamineQueuedObjects();
  void QueueObject(sql::Oid oid);

  const std::shared_ptr<const sql::CatalogSnapshot> catalog_;
  absl::flat_hash_map<std::string, std::vector<sql::Oid>> oids_by_name_;  // In lower case.
  absl::flat_hash_map<sql::Oid, std::vector<sql::Oid>> referencing_table_oids_;
  absl::flat_hash_set<sql::Oid> reached_oids_;
  std::vector<sql::Oid> queued_oids_;
  bool has_change_ = false;
};

}  // namespace tusker::compute
