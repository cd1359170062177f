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
  const auto options = std::make_shared<DumpOptions>();
  command->add_option("--time-zone", options->time_zone,
                      "Under which the script loads the rows, if the application sets its own");
  command->add_flag("--skip-verification", options->skips_verification,
                    "Keep a script although its restore would fail on a constraint, or change an index or "
                    "generated column");
  command->callback([&context, name, path, options] {
    admin::ApiClient& api = context.GetApi();
    DumpDatabase(api.AddAuthority(api.GetSavedUrl(name->as<std::string>())), path->as<std::string>(),
                 *options);
  });
}

}  // namespace tusker::cli
