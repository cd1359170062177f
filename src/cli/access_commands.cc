// tusker token and tusker audit.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "admin/files.h"
#include "cli/context.h"

namespace tusker::cli {
namespace {

struct AccessArguments {
  std::string token_name;
  std::string scope;
  std::optional<std::string> database;
  int limit = 1000;
};

void AddTokenCommands(CLI::App& group, Context& context) {
  const auto arguments = std::make_shared<AccessArguments>();
  CLI::App* const create =
      group.add_subcommand("create", "Create a token and print it; it cannot be shown again");
  create->add_option("NAME", arguments->token_name, "Identifies it in the audit log")->required();
  create->add_option("--scope", arguments->scope, "read, resize or admin")->required();
  const CLI::Option* const pattern =
      create->add_option("--database", arguments->database, "Only for databases that match this glob");
  create->callback([&context, arguments, pattern] {
    nlohmann::json body = {{"name", arguments->token_name}, {"scope", arguments->scope}};
    if (pattern->count() > 0) body["database"] = arguments->database.value_or("");
    const nlohmann::json reply = context.GetApi().Call("POST", "/v1/tokens", body);
    if (context.PrintsJson()) return context.PrintFields(reply);
    fmt::print("{}\n", reply.at("token").get<std::string>());
  });
  group.add_subcommand("list", "List the tokens")->callback([&context] {
    context.PrintRows(context.GetApi().Call("GET", "/v1/tokens"), "tokens",
                      {"name", "scope", "database", "create_time"});
  });
  CLI::App* const revoke = group.add_subcommand("revoke", "Refuse a token from now on");
  revoke->add_option("NAME", arguments->token_name, "The token's name")->required();
  revoke->callback([&context, arguments] {
    context.GetApi().Call("DELETE", "/v1/tokens/" + admin::EscapeUrlComponent(arguments->token_name));
  });
}

}  // namespace

void AddAccessCommands(CLI::App& app, Context& context) {
  AddTokenCommands(*app.add_subcommand("token", "Manage scoped API tokens")->require_subcommand(1), context);
  app.add_subcommand("ca-certificate", "Print the certificate with which clients verify the gateways")
      ->callback([&context] { fmt::print("{}", admin::ReadTextFile(context.GetAuthorityPath())); });
  const auto arguments = std::make_shared<AccessArguments>();
  CLI::App* const audit =
      app.add_subcommand("audit", "Show the latest changes that were requested through the API");
  audit->add_option("--database", arguments->database, "Only those of this database");
  audit->add_option("--limit", arguments->limit, "The number of entries")->capture_default_str();
  audit->callback([&context, arguments] {
    const std::string path = fmt::format("/v1/audit?limit={}&database={}", arguments->limit,
                                         admin::EscapeUrlComponent(arguments->database.value_or("")));
    context.PrintRows(context.GetApi().Call("GET", path), "entries",
                      {"time", "token", "status", "method", "path", "parameters"});
  });
}

}  // namespace tusker::cli
