// tusker db dump.
#include <CLI/CLI.hpp>

#include "cli/context.h"
#include "cli/import/dump.h"

namespace tusker::cli {

void AddDumpCommand(CLI::App& app, Context& context) {
  CLI::App* const command = app.get_subcommand("db")->add_subcommand(
      "dump", "Write a psql script that recreates a database and its defaults");
  const CLI::Option* const name = command->add_option("NAME", "The database")->required();
  const CLI::Option* const path = command->add_option("FILE", "The script")->required();
  command->callback([&context, name, path] {
    DumpDatabase(context.GetApi().GetSavedUrl(name->as<std::string>()), path->as<std::string>());
  });
}

}  // namespace tusker::cli
