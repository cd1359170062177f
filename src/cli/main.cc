#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "cli/context.h"
#include "service/program.h"

namespace {

// CLI11 reports a missing subcommand before it reports the word that was given in its place.
int ReportMissingSubcommand(const CLI::App& app) {
  const CLI::App* group = &app;
  std::string prefix = app.get_name();
  while (!group->get_subcommands().empty()) {
    group = group->get_subcommands().front();
    prefix += " " + group->get_name();
  }
  std::string names;
  for (const CLI::App* command : group->get_subcommands({}))
    names += (names.empty() ? "" : ", ") + command->get_name();
  if (const std::vector<std::string> words = app.remaining(true); !words.empty())
    fmt::print(stderr, "tusker: \"{} {}\" is not a command\n", prefix, words.front());
  fmt::print(stderr, "\"{}\" needs one of these subcommands: {}\n", prefix, names);
  return 2;
}

}  // namespace

int main(int argument_count, char** arguments) {
  using namespace tusker;
  service::InitializeProcess("tusker");
  CLI::App app("Manages a Tusker cluster and its databases.", "tusker");
  app.fallthrough()->require_subcommand(1);
  service::AddVersionFlag(app);
  cli::Context context;
  context.AddFlags(app);
  cli::AddClusterCommands(app, context);
  cli::AddConfigureCommand(app);
  cli::AddDatabaseCommands(app, context);
  cli::AddSessionCommands(*app.get_subcommand("db"), context);
  cli::AddAccessCommands(app, context);
  cli::AddUpgradeCommand(app, context);
  cli::AddUsageCommand(app, context);
  cli::AddDumpCommand(app, context);
  cli::AddTopCommand(app, context);
  cli::AddBenchCommand(app, context);
  service::NormalizeFlagValues(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    if (error.what() == std::string_view(CLI::RequiredError::Subcommand(1).what()))
      return ReportMissingSubcommand(app);
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    // fmt::print throws if stderr is closed or full, which may be the error that is being reported.
    std::fprintf(stderr, "tusker: %s\n", error.what());
    return 1;
  }
}
