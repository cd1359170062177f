#include "bench/onsale/disk_usage.h"

#include <sys/stat.h>

#include <filesystem>

namespace tusker::bench {
namespace {

// Counts allocated blocks, so holes are free. A file that is deleted meanwhile counts as empty.
int64_t MeasureAllocatedBytes(const std::filesystem::path& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return 0;
  int64_t bytes = status.st_blocks * S_BLKSIZE;
  if (!S_ISDIR(status.st_mode)) return bytes;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(path, error))
    bytes += MeasureAllocatedBytes(entry.path());
  return bytes;
}

}  // namespace

int64_t ReadDatabaseBytes(const std::string& url) {
  return Connection(url).Execute("SELECT pg_database_size(current_database())").GetInteger();
}

void AddDiskFigures(const Target& target, Report& report) {
  const admin::LocalCluster cluster = target.GetLocalCluster();
  std::map<std::string, int64_t> bytes_by_directory;
  for (const admin::LocalNode& node : cluster.GetNodes()) {
    if (node.role != "storage") continue;
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(node.data_directory, error))
      bytes_by_directory[entry.path().filename()] += MeasureAllocatedBytes(entry.path());
  }
  int64_t total_bytes = 0;
  nlohmann::ordered_json mib_by_directory = nlohmann::ordered_json::object();
  for (const auto& [name, bytes] : bytes_by_directory) {
    total_bytes += bytes;
    if (bytes >= kMiB) mib_by_directory[name] = bytes / kMiB;
  }
  report.AddFigure("disk_mib", mib_by_directory);
  report.AddFigure("disk_bytes_per_page_byte", static_cast<double>(total_bytes) /
                                                   static_cast<double>(ReadDatabaseBytes(target.GetUrl())));
}

}  // namespace tusker::bench
