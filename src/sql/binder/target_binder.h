#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Resolves the table that INSERT, UPDATE or DELETE changes, which the statement may name through a simple
// view.
class TargetBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  void AuthorizeModification(const ModificationTarget& target, BoundModification& modification);
  ModificationTarget BindModificationTarget(const ast::Query& syntax);
  static uint32_t GetTargetColumn(const ModificationTarget& target, std::string_view name, int location);

 private:
  void BindTargetView(const ast::Query& syntax, ModificationTarget& target);
};

}  // namespace tusker::sql
