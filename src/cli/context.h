#pragma once

#include <memory>
#include <string>
#include <vector>

#include "admin/api_client.h"
#include "admin/local_cluster.h"

namespace CLI {
class App;
}

namespace tusker::cli {

// The flags that every command shares, and the cluster that they name.
class Context {
 public:
  void AddFlags(CLI::App& app);

  bool IsLocal() const { return controller_urls_.empty(); }
  bool PrintsJson() const { return prints_json_; }
  // These throw if the flags name no cluster, or not a local one.
  const std::string& GetDataDirectory() const;
  admin::LocalCluster OpenLocalCluster() const { return admin::LocalCluster::Open(GetDataDirectory()); }
  admin::ApiClient& GetApi();
  // Of the certificate with which clients verify the gateways. Throws if it is not known.
  std::string GetAuthorityPath() const;

  // Prints `document` as JSON, or else the named columns of its array `rows_key` as a table.
  void PrintRows(const nlohmann::json& document, const std::string& rows_key,
                 const std::vector<std::string>& columns) const;
  // Prints JSON, or a line for each field.
  void PrintFields(const nlohmann::json& object) const;

 private:
  void ApplyEnvironment(const CLI::App& app);

  std::string data_directory_;
  std::vector<std::string> controller_urls_;
  std::string token_;
  std::string token_path_;
  std::string authority_path_;
  bool prints_json_ = false;
  std::unique_ptr<admin::ApiClient> api_;
};

// Each adds subcommands, whose callbacks throw std::exception on failure.
void AddClusterCommands(CLI::App& app, Context& context);
void AddConfigureCommand(CLI::App& app);
void AddDatabaseCommands(CLI::App& app, Context& context);
void AddSessionCommands(CLI::App& database_group, Context& context);
void AddAccessCommands(CLI::App& app, Context& context);
void AddUpgradeCommand(CLI::App& app, Context& context);
void AddUsageCommand(CLI::App& app, Context& context);
void AddDumpCommand(CLI::App& app, Context& context);
void AddTopCommand(CLI::App& app, Context& context);
void AddBenchCommand(CLI::App& app, Context& context);

}  // namespace tusker::cli
