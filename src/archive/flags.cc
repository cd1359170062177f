#include "archive/flags.h"

#include <CLI/CLI.hpp>
#include <filesystem>

#include "archive/s3/s3_backend.h"

namespace tusker::archive {

void AddLocationFlags(CLI::App& app, storage::ArchiveLocation& location) {
  const auto add_path = [&](const char* name, std::string& value, const char* description) {
    return app.add_option_function<std::string>(
        name,
        [&value](const std::string& path) {
          value = path.empty() ? "" : std::filesystem::absolute(path).string();
        },
        description);
  };
  CLI::Option* const directory = add_path(
      "--archive-dir", location.path, "Archive in this directory, which controllers and storage nodes share");
  CLI::Option* const url =
      app.add_option("--archive-url", location.path, "Archive in s3://BUCKET/PREFIX")
          ->excludes(directory)
          ->check([](const std::string& text) { return GetStatusMessage(ValidateS3Location({text})); });
  app.add_option("--archive-endpoint", location.s3.endpoint, "https://HOST[:PORT] of a store other than AWS")
      ->needs(url)
      ->check(
          [](const std::string& text) { return GetStatusMessage(ValidateS3Options({.endpoint = text})); });
  app.add_option("--archive-region", location.s3.region, "The bucket's region (AWS_REGION, or us-east-1)")
      ->needs(url)
      ->check([](const std::string& text) { return GetStatusMessage(ValidateS3Options({.region = text})); });
  add_path("--archive-credentials-file", location.s3.credentials_path,
           "An AWS credentials file, which is reread (the AWS_* variables)")
      ->needs(url);
  add_path("--archive-ca", location.s3.authority_path,
           "PEM file of the authority that signed the store's certificate (the system's)")
      ->needs(url);
}

void AddArchiveChoiceFlags(CLI::App& app, storage::ArchiveLocation& location) {
  AddLocationFlags(app, location);
  app.add_flag("--no-archive")
      ->description("Keep no backups")
      ->disable_flag_override()
      ->excludes("--archive-dir", "--archive-url");
}

bool HasArchiveChoice(const CLI::App& app) {
  return app.count("--archive-dir") + app.count("--archive-url") + app.count("--no-archive") > 0;
}

std::map<std::string, std::string> FormatLocationFlags(const storage::ArchiveLocation& location) {
  std::map<std::string, std::string> flags = {
      {location.path.starts_with(kS3Scheme) ? "archive-url" : "archive-dir", location.path},
      {"archive-endpoint", location.s3.endpoint},
      {"archive-region", location.s3.region},
      {"archive-credentials-file", location.s3.credentials_path},
      {"archive-ca", location.s3.authority_path}};
  std::erase_if(flags, [](const auto& flag) { return flag.second.empty(); });
  return flags;
}

}  // namespace tusker::archive
