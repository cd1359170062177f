#include "cli/context.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "admin/files.h"
#include "common/checksum.h"
#include "service/program.h"

namespace tusker::cli {
namespace {

using nlohmann::json;

std::string FormatField(const std::string& name, const json& object) {
  const json value = object.value(name, json());
  if (value.is_null()) return "-";
  if (value.is_string()) {
    // A client's text must not break the table's lines or control the terminal.
    std::string text = value;
    std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
    return text;
  }
  if (name == "copies") {
    std::string text;
    for (const json& copy : value) {
      text += fmt::format("{}{} {}", text.empty() ? "" : ", ", FormatField("node", copy),
                          FormatField("state", copy));
      if (copy["state"] != "current" && copy["state"] != "down")
        text += fmt::format(" ({} behind)", FormatField("lag_bytes", copy));
    }
    return text;
  }
  if (name == "slices") {
    std::string text = fmt::format("{}, {} slices on {} nodes, at least {} copies of each",
                                   FormatField("state", value), FormatField("slice_count", value),
                                   FormatField("node_count", value), FormatField("min_copy_count", value));
    if (value.at("remaining_bytes") != 0)
      text += fmt::format(", {} to copy", FormatField("remaining_bytes", value));
    if (!value.at("remaining_seconds").is_null()) {
      text += fmt::format(" at {}/s, {} s left",
                          FormatField("copied_bytes", {{"copied_bytes", value.at("bytes_per_second")}}),
                          value.at("remaining_seconds").dump());
    }
    return text;
  }
  if (name == "replicas") {
    std::string text;
    for (const json& replica : value)
      text += fmt::format("{}{} {}", text.empty() ? "" : ", ", FormatField("host", replica),
                          FormatField("state", replica));
    return text.empty() ? "-" : text;
  }
  if (name == "restorable" || name == "restorable_by_id") {
    std::string text;
    for (const json& range : value) {
      text += fmt::format("{}{} to {}", text.empty() ? "" : ", and after a gap ",
                          FormatField("start_time", range), FormatField("end_time", range));
    }
    return text.empty() ? "-" : text;
  }
  if (name.ends_with("_bytes")) return fmt::format("{:.1f} MiB", value.get<double>() / kMiB);
  if (value.is_number_float()) return fmt::format("{:.1f}", value.get<double>());
  return value.dump();
}

std::string GetEnvironmentVariable(const char* name) {
  const char* const value = std::getenv(name);
  return std::string(absl::StripAsciiWhitespace(value != nullptr ? value : ""));
}

std::string GetConfigDirectory() {
  if (const char* directory = std::getenv("XDG_CONFIG_HOME")) return directory;
  if (const char* home = std::getenv("HOME")) return std::string(home) + "/.config";
  throw std::runtime_error("neither XDG_CONFIG_HOME nor HOME is set, so database URLs cannot be saved");
}

}  // namespace

void Context::AddFlags(CLI::App& app) {
  CLI::Option* const data_directory =
      app.add_option("--data-dir", data_directory_, "The directory of a local cluster (TUSKER_DATA_DIR)");
  app.add_option("--controller", controller_urls_,
                 "The URLs of a cluster's controllers, separated by commas (TUSKER_CONTROLLER)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(data_directory);
  app.add_option("--token", token_, "The controller's bearer token (TUSKER_TOKEN)");
  app.add_option("--token-file", token_path_, "A file with that token (TUSKER_TOKEN_FILE)");
  app.add_option("--ca-file", authority_path_, "The authority of the controller's certificate")
      ->envname("TUSKER_CA_FILE");
  app.add_flag("--json", prints_json_, "Print JSON");
  app.parse_complete_callback([this, &app] { ApplyEnvironment(app); });
}

// A flag overrides the variables of both alternatives. CLI11's envname() would let TUSKER_CONTROLLER send a
// command with --data-dir to the remote cluster.
void Context::ApplyEnvironment(const CLI::App& app) {
  if (app.count("--data-dir") + app.count("--controller") == 0) {
    data_directory_ = GetEnvironmentVariable("TUSKER_DATA_DIR");
    controller_urls_ = absl::StrSplit(GetEnvironmentVariable("TUSKER_CONTROLLER"), ',', absl::SkipEmpty());
    for (std::string& url : controller_urls_) absl::StripAsciiWhitespace(&url);
    if (!data_directory_.empty() && !controller_urls_.empty()) {
      throw CLI::ValidationError(
          "TUSKER_DATA_DIR and TUSKER_CONTROLLER are both set; unset one, or pass --data-dir or "
          "--controller");
    }
  }
  if (app.count("--token") + app.count("--token-file") == 0) {
    token_ = GetEnvironmentVariable("TUSKER_TOKEN");
    token_path_ = GetEnvironmentVariable("TUSKER_TOKEN_FILE");
  }
}

const std::string& Context::GetDataDirectory() const {
  if (!IsLocal())
    throw std::runtime_error(
        "this command manages local processes, so it takes --data-dir and not --controller");
  if (data_directory_.empty())
    throw std::runtime_error("name the cluster with --data-dir, TUSKER_DATA_DIR or --controller");
  return data_directory_;
}

std::string Context::GetAuthorityPath() const {
  if (IsLocal()) return GetDataDirectory() + "/gateway.crt";
  if (!authority_path_.empty()) return authority_path_;
  throw std::runtime_error(
      "neither --ca-file nor TUSKER_CA_FILE is set. If a public authority has signed the gateways' "
      "certificate, clients can use their system's list, such as /etc/ssl/certs/ca-certificates.crt");
}

admin::ApiClient& Context::GetApi() {
  if (api_ != nullptr) return *api_;
  if (IsLocal()) return *(api_ = std::make_unique<admin::ApiClient>(OpenLocalCluster().GetApiEndpoint()));
  if (!token_path_.empty()) token_ = admin::ThrowOnError(service::ReadSecretFile(token_path_));
  if (token_.empty()) throw std::runtime_error("--controller needs --token-file, --token or TUSKER_TOKEN");
  std::vector<std::string> url_directories;
  url_directories.reserve(controller_urls_.size());
  for (const std::string& url : controller_urls_)
    url_directories.push_back(fmt::format("{}/tusker/{:016x}", GetConfigDirectory(), HashBytes(url)));
  return *(api_ = std::make_unique<admin::ApiClient>(
               admin::ApiEndpoint{controller_urls_, token_, authority_path_, url_directories}));
}

void Context::PrintRows(const json& document, const std::string& rows_key,
                        const std::vector<std::string>& columns) const {
  if (prints_json_) return fmt::print("{}\n", document.dump(2));
  if (const size_t total_count = document.value("total_count", 0); total_count > document.at(rows_key).size())
    fmt::print(stderr, "showing {} of {} {}; --limit shows more\n", document.at(rows_key).size(), total_count,
               rows_key);
  std::vector<std::vector<std::string>> lines(1);
  for (const std::string& column : columns) {
    lines[0].push_back(
        absl::AsciiStrToUpper(column.ends_with("_bytes") ? column.substr(0, column.rfind('_')) : column));
  }
  for (const json& row : document.at(rows_key)) {
    lines.emplace_back();
    for (const std::string& column : columns) lines.back().push_back(FormatField(column, row));
  }
  std::vector<size_t> widths(columns.size());
  for (const auto& line : lines) {
    for (size_t index = 0; index + 1 < line.size(); ++index)
      widths[index] = std::max(widths[index], line[index].size() + 2);
  }
  for (const auto& line : lines) {
    for (size_t index = 0; index < line.size(); ++index) fmt::print("{:<{}}", line[index], widths[index]);
    fmt::print("\n");
  }
}

void Context::PrintFields(const json& object) const {
  if (prints_json_) return fmt::print("{}\n", object.dump(2));
  for (const auto& [name, value] : object.items()) {
    // "tusker top" presents the counters in "activity".
    if (name != "activity") fmt::print("{:<24} {}\n", name, FormatField(name, object));
  }
}

}  // namespace tusker::cli
