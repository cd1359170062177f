#pragma once

#include "sql/parser/ast_statement.h"

namespace tusker::sql::ast {

struct ExtensionStatement : StatementOf<StatementKind::kExtension> {
  enum class Action : uint8_t { kCreate, kDrop, kComment };

  Action action = Action::kCreate;
  NameList names;             // Several only for kDrop.
  std::span<Option> options;  // Of kCreate: schema, new_version and cascade.
  std::string_view comment;
  bool is_conditional = false;  // IF NOT EXISTS, or IF EXISTS.
  bool is_cascade = false;
};

}  // namespace tusker::sql::ast
