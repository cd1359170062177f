// sql_shell: a development tool that runs standard input against an empty database in memory. A query string
// ends with a line that ends in a semicolon.
#include <fmt/core.h>

#include <iostream>
#include <string>

#include "sql/session/testing/test_database.h"

namespace tusker::sql {
namespace {

void RunAndPrint(LocalSession& session, const std::string& text) {
  try {
    for (const LocalResult& result : session.Run(text)) {
      for (const Error& notice : result.notices) fmt::print("NOTICE: {}\n", notice.message);
      for (const ResultColumn& column : result.columns) {
        fmt::print("{}{}", column.name, &column == &result.columns.back() ? '\n' : '|');
      }
      if (!result.rows.empty()) fmt::print("{}\n", FormatRows(result));
      fmt::print("{}\n", result.command_tag);
    }
  } catch (const Error& error) {
    fmt::print("ERROR {}: {}{}{}\n", error.sqlstate.GetCode(), error.message,
               error.detail.empty() ? "" : "\nDETAIL: ", error.detail);
  }
  std::fflush(stdout);
}

void RunShell() {
  TestDatabase database({}, /*pool_limit_bytes=*/kGiB);
  LocalSession session(database.GetDatabase());
  io::LoopThread thread("shell");
  std::string text;
  for (std::string line; std::getline(std::cin, line) || !text.empty(); line.clear()) {
    text += line + '\n';
    if (!line.ends_with(';') && std::cin) continue;
    io::RunOnFiber(thread.GetLoop(), [&] { RunAndPrint(session, text); });
    text.clear();
  }
}

}  // namespace
}  // namespace tusker::sql

int main() { tusker::sql::RunShell(); }
