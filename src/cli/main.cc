#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/context.h"
#include "service/program.h"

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
  cli::AddUsageCommand(app, context);
  cli::AddTopCommand(app, context);
  cli::AddBenchCommand(app, context);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "tusker: {}\n", error.what());
    return 1;
  }
}
