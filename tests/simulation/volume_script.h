// Steps for directed schedules that an oracle cannot follow: those with many volumes, or with a recovery that
// abandons commits.
#pragma once

#include "tests/simulation/cluster.h"
#include "tests/simulation/runner.h"

namespace tusker::simulation {

// Returns at once.
Writer& StartPlainWriter(Cluster& cluster, volume::QuorumVolumeOptions options);
// Also requires that it opens.
Writer& OpenPlainWriter(Cluster& cluster, volume::QuorumVolumeOptions options);

// As the `value` below, it stands for bytes that no codec shrinks.
inline constexpr char kIncompressible = '?';

// Formats each page, and fills `byte_count` of its bytes with `value`. Returns the last LSN.
page::Lsn AppendPages(Writer& writer, page::PageId first_page_id, size_t page_count, char value,
                      size_t byte_count = 1000);
// Also requires that they commit.
page::Lsn CommitPages(Cluster& cluster, Writer& writer, page::PageId first_page_id, size_t page_count,
                      char value, size_t byte_count = 1000);

// These return once the nodes are down, or serve.
void CrashNodes(Cluster& cluster, std::string_view names, CrashKind kind = CrashKind::kPowerLoss);
void StartNodes(Cluster& cluster, std::string_view names);

uint64_t GetNodeCounter(const Node& node, const std::string& name);

// Runs the seeds from zero on. Returns the output of the first one that fails, or the empty string.
std::string FindFailure(uint64_t seed_count, const RunBody& body);

}  // namespace tusker::simulation
