#include "service/program.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <sys/resource.h>
#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <functional>
#include <sstream>

#include "common/log.h"
#include "common/log_rotation.h"
#include "common/status.h"

namespace tusker::service {
namespace {

constexpr size_t kMinSecretBytes = 16;

std::string FormatValue(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  std::ostringstream output;
  output << toml::node_view(value);
  return output.str();
}

// CLI11's own reader accepts only a subset of TOML, and does not report where a file is wrong.
class TomlConfig final : public CLI::ConfigTOML {
 public:
  std::vector<CLI::ConfigItem> from_config(std::istream& input) const override {
    toml::table table;
    try {
      table = toml::parse(input);
    } catch (const toml::parse_error& error) {
      throw CLI::ConfigError(fmt::format("--config: line {}, column {}: {}", error.source().begin.line,
                                         error.source().begin.column, error.description()));
    }
    std::vector<CLI::ConfigItem> items;
    for (const auto& [key, value] : table) {
      CLI::ConfigItem& item = items.emplace_back();
      item.name = absl::AsciiStrToLower(std::string(key.str()));
      std::replace(item.name.begin(), item.name.end(), '_', '-');
      if (std::ranges::count(items, item.name, &CLI::ConfigItem::name) > 1) {
        throw CLI::ConfigError(fmt::format("--config: line {}, column {}: {} is given twice",
                                           key.source().begin.line, key.source().begin.column, item.name));
      }
      if (const auto* array = value.as_array()) {
        for (const toml::node& element : *array) item.inputs.push_back(FormatValue(element));
        if (array->empty()) items.pop_back();
      } else {
        item.inputs.push_back(FormatValue(value));
      }
    }
    return items;
  }
};

std::string NormalizeFlagValue(const std::string& type_name, std::string value) {
  absl::StripAsciiWhitespace(&value);
  if (const char* home = std::getenv("HOME"); home != nullptr && value.starts_with("~/"))
    return home + value.substr(1);
  const bool is_integer = type_name.starts_with("INT") || type_name.starts_with("UINT");
  // CLI11 would read an empty value as 0, and one with a leading zero as octal.
  if (value.empty() && (is_integer || type_name.starts_with("FLOAT")))
    throw CLI::ValidationError("the value is empty");
  const size_t start = value.starts_with('-') || value.starts_with('+') ? 1 : 0;
  while (is_integer && value[start] == '0' && absl::ascii_isdigit(value[start + 1])) value.erase(start, 1);
  return value;
}

}  // namespace

void NormalizeFlagValues(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    if (option->get_expected_min() > 0)
      option->transform(std::bind_front(NormalizeFlagValue, option->get_type_name()));
  }
  for (CLI::App* command : app.get_subcommands({})) NormalizeFlagValues(*command);
}

void AddVersionFlag(CLI::App& app) { app.set_version_flag("--version", "Tusker " TUSKER_VERSION); }

void ParseFlags(CLI::App& app, int argument_count, char** arguments) {
  AddVersionFlag(app);
  NormalizeFlagValues(app);
  app.set_config("--config", "", "A TOML file whose keys are the names of these flags");
  app.config_formatter(std::make_shared<TomlConfig>());
  app.allow_config_extras(CLI::config_extras_mode::error);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    std::exit(app.exit(error) == 0 ? 0 : 2);
  }
}

int InitializeProcess(const std::string& process_name) {
  InitializeLogging(process_name);
  EnableLogThread();
  std::signal(SIGPIPE, SIG_IGN);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::min<rlim_t>(limit.rlim_max, kMaxOpenFileCount);
  setrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<int>(limit.rlim_cur);
}

absl::StatusOr<std::string> ReadSecretFile(const std::string& path) {
  std::ifstream file(path);
  if (!file) return MakeErrnoStatus(errno, "open " + path);
  std::string secret(std::istreambuf_iterator<char>(file), {});
  secret = std::string(absl::StripAsciiWhitespace(absl::StripPrefix(secret, "\xef\xbb\xbf")));
  if (secret.size() < kMinSecretBytes) {
    return absl::InvalidArgumentError(fmt::format("{} holds fewer than {} bytes", path, kMinSecretBytes));
  }
  return secret;
}

std::string GetSiblingProgram(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

void ExitOnError(const absl::Status& status) {
  if (status.ok()) return;
  LogError("{}", GetStatusMessage(status));
  std::_Exit(1);
}

}  // namespace tusker::service
