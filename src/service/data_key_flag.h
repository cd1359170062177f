#pragma once

#include <CLI/CLI.hpp>

#include "common/data_keys.h"

namespace tusker::service {

// Adds --data-key-file, whose file is read while the flags are parsed. `keys` must outlive `app`.
CLI::Option* AddDataKeyFlag(CLI::App& app, DataKeys& keys);

}  // namespace tusker::service
