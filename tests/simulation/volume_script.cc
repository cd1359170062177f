#include "tests/simulation/volume_script.h"

#include "common/checksum.h"
#include "page/redo.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {

Writer& StartPlainWriter(Cluster& cluster, volume::QuorumVolumeOptions options) {
  return cluster.StartWriter(cluster.GetNetwork().AddHost(), std::move(options), [](Writer&) {});
}

Writer& OpenPlainWriter(Cluster& cluster, volume::QuorumVolumeOptions options) {
  Writer& writer = StartPlainWriter(cluster, std::move(options));
  cluster.RequireProgress("the writer opens", [&] { return writer.volume != nullptr; });
  return writer;
}

page::Lsn AppendPages(Writer& writer, page::PageId first_page_id, size_t page_count, char value,
                      size_t byte_count) {
  std::string bytes(byte_count, value);
  for (size_t index = 0; value == kIncompressible && index < byte_count; ++index)
    bytes[index] = static_cast<char>(HashInteger(index));
  for (size_t index = 0; index < page_count; ++index) {
    std::string redo;
    page::AppendWriteRecord(redo, first_page_id + index, 0, page::kPageHeaderBytes, bytes,
                            /*initializes_page=*/true);
    writer.volume->Append(redo);
  }
  const page::Lsn lsn = writer.volume->GetAppendedLsn();
  writer.volume->RequestFlush(lsn);
  return lsn;
}

page::Lsn CommitPages(Cluster& cluster, Writer& writer, page::PageId first_page_id, size_t page_count,
                      char value, size_t byte_count) {
  const page::Lsn lsn = AppendPages(writer, first_page_id, page_count, value, byte_count);
  cluster.RequireProgress("the writer commits", [&] { return writer.volume->GetCommitPoint() >= lsn; });
  return lsn;
}

void CrashNodes(Cluster& cluster, std::string_view names, CrashKind kind) {
  for (const char name : names) cluster.CrashNode(cluster.GetNode(name), kind);
}

void StartNodes(Cluster& cluster, std::string_view names) {
  for (const char name : names) cluster.StartNode(cluster.GetNode(name));
  for (const char name : names)
    cluster.RequireProgress("the node starts", [&] { return cluster.GetNode(name).server != nullptr; });
}

uint64_t GetNodeCounter(const Node& node, const std::string& name) {
  if (node.server == nullptr) return 0;
  const auto counters = node.server->GetStatus({}).counters;
  return std::map(counters.begin(), counters.end()).at(name);
}

std::string FindFailure(uint64_t seed_count, const RunBody& body) {
  std::string failure;
  RunSeeds({.first_seed = 0, .seed_count = seed_count, .job_count = 4}, body, [&](const RunResult& result) {
    if (result.outcome != RunResult::Outcome::kPassed && failure.empty())
      failure = fmt::format("seed {} failed:\n{}", result.seed, result.output);
    return failure.empty();
  });
  return failure;
}

}  // namespace tusker::simulation
