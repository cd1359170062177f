// tusker configure.
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "admin/deployment.h"
#include "archive/flags.h"
#include "cli/context.h"

namespace tusker::cli {

void AddConfigureCommand(CLI::App& app) {
  struct Arguments {
    std::string list_path, output_directory;
    storage::ArchiveLocation archive;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* const command =
      app.add_subcommand("configure", "Write the configuration, keys and certificates of each machine");
  command->add_option("FILE", arguments->list_path, "A TOML file that lists the machines")->required();
  command->add_option("--output", arguments->output_directory, "The directory for the results")->required();
  archive::AddArchiveChoiceFlags(*command, arguments->archive);
  command->callback([arguments, command] {
    admin::MachineList list = admin::ParseMachineList(arguments->list_path);
    nlohmann::json& flags =
        list.flags_by_role.try_emplace("controller", nlohmann::json::object()).first->second;
    const bool has_listed_archive = flags.contains("archive-dir") || flags.contains("archive-url");
    if (has_listed_archive == archive::HasArchiveChoice(*command)) {
      throw std::runtime_error(
          has_listed_archive
              ? fmt::format("the [controller] table of {} already names an archive; omit the archive flags",
                            arguments->list_path)
              : "choose where the backups go with --archive-url or --archive-dir, or give --no-archive");
    }
    const auto storage_flags = list.flags_by_role.find("storage");
    if (flags.contains("data-key-file") !=
        (storage_flags != list.flags_by_role.end() && storage_flags->second.contains("data-key-file"))) {
      throw std::runtime_error(fmt::format(
          "{} must set data-key-file in both the [storage] and the [controller] table, or in neither",
          arguments->list_path));
    }
    flags.update(archive::FormatLocationFlags(arguments->archive));
    const std::vector<std::string> join_commands = admin::WriteDeployment(list, arguments->output_directory);
    fmt::print(
        stderr,
        "Copy the files of {0}/machines/HOST to {1} on each of the {2} machines, and start their nodes.\n"
        "Then run \"sh {0}/admin/register.sh\".\n",
        arguments->output_directory, list.config_directory, list.machines.size());
    if (flags.contains("archive-dir")) {
      fmt::print(stderr,
                 "Unless {0} is itself a mount point, create {0}/databases for the nodes' user, once.\n",
                 flags.value("archive-dir", ""));
    }
    if (join_commands.empty()) return;
    fmt::print(
        stderr,
        "The new etcd members join those of the earlier run. For each in turn, run its command and start "
        "it:\n  {}\n",
        absl::StrJoin(join_commands, "\n  "));
  });
}

}  // namespace tusker::cli
