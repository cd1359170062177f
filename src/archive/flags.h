// The command-line flags that name an archive.
#pragma once

#include <map>

#include "storage_protocol/archiving.h"

namespace CLI {
class App;
}

namespace tusker::archive {

// --archive-dir, and --archive-url with its options. Relative paths become absolute. `location` must outlive
// `app`.
void AddLocationFlags(CLI::App& app, storage::ArchiveLocation& location);

// The same with --no-archive, which leaves `location` empty.
void AddArchiveChoiceFlags(CLI::App& app, storage::ArchiveLocation& location);
// True if the parsed flags name an archive, or have --no-archive.
bool HasArchiveChoice(const CLI::App& app);

// The values of those flags that yield `location`, by their names without the leading dashes.
std::map<std::string, std::string> FormatLocationFlags(const storage::ArchiveLocation& location);

}  // namespace tusker::archive
