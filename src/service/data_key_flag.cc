#include "service/data_key_flag.h"

#include <fmt/core.h>

#include <fstream>

#include "common/status.h"
#include "common/units.h"

namespace tusker::service {
namespace {

constexpr int64_t kMaxFileBytes = 64 * kKiB;

absl::StatusOr<DataKeys> ReadDataKeys(const std::string& path) {
  std::ifstream file(path);
  std::string text(kMaxFileBytes + 1, '\0');
  if (file.read(text.data(), std::ssize(text)))
    return absl::InvalidArgumentError(fmt::format("it is longer than {} bytes", kMaxFileBytes));
  if (!file.eof()) return MakeErrnoStatus(errno, "read");
  text.resize(file.gcount());
  return DataKeys::Parse(text);
}

}  // namespace

CLI::Option* AddDataKeyFlag(CLI::App& app, DataKeys& keys) {
  return app.add_option_function<std::string>(
      "--data-key-file",
      [&keys](const std::string& path) {
        absl::StatusOr<DataKeys> result = ReadDataKeys(path);
        if (!result.ok())
          throw CLI::ValidationError("--data-key-file " + path, GetStatusMessage(result.status()));
        keys = *std::move(result);
      },
      "Encrypt stored data and the archive with the first key in this file; the others only decrypt");
}

}  // namespace tusker::service
