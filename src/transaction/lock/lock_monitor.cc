#include "transaction/lock/lock_monitor.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <vector>

#include "common/fault_injection.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::transaction {
namespace {

using BucketSet = std::bitset<LockTable::kBucketCount>;

// A deadlock is also a cycle of buckets, with an edge from each awaited lock to the locks that its holders
// await. Returns the buckets that may lie on one. This visits no queue, so long queues without a cycle cost
// nothing.
BucketSet FindCyclicBuckets(LockTable& locks, int64_t& visit_count) {
  constexpr int64_t kVisitsPerHead = 64;  // Finding one takes cache misses on every lock of its bucket.
  std::vector<std::pair<uint16_t, uint16_t>> edges;
  locks.ForEachAwaitedHead([&](const LockHead& head) {
    visit_count += kVisitsPerHead;
    for (const LockRequest* holder = head.holders.first; holder != nullptr; holder = holder->next) {
      ++visit_count;
      if (const auto target = holder->session->GetWaitingBucket())
        edges.emplace_back(head.bucket_index, *target);
    }
  });
  while (true) {
    BucketSet sources;
    BucketSet targets;
    for (const auto& [source, target] : edges) sources[source] = targets[target] = true;
    if (std::erase_if(edges,
                      [&](const auto& edge) { return !targets[edge.first] || !sources[edge.second]; }) == 0)
      return sources;
  }
}

// The graph of waits that began before its construction. Buckets are copied one at a time, so a cycle is real
// only if all of its waits are still there afterwards: they then lasted through the whole copy.
class WaitGraph {
 public:
  WaitGraph(LockTable& locks, uint64_t wait_id_limit) : locks_(locks), wait_id_limit_(wait_id_limit) {
    const BucketSet buckets = FindCyclicBuckets(locks, visit_count_);
    if (buckets.none()) return;
    locks.ForEachAwaitedHead([&](const LockHead& head) {
      if (buckets[head.bucket_index]) AddHead(head);
    });
    for (size_t index = 0; index < nodes_.size(); ++index) node_indexes_[nodes_[index].session] = index;
  }

  // The locks and requests that the copy has looked at.
  int64_t GetVisitCount() const { return visit_count_ + nodes_.size(); }

  // Returns true if it found a cycle.
  bool BreakCycles() {
    bool has_found_cycle = false;
    // Cycles of holders need a victim. The others pass through a queue's order, and changing that breaks
    // them.
    for (const bool follows_queues : {false, true}) {
      for (std::vector<size_t> cycle; !(cycle = FindCycle(follows_queues)).empty();) {
        has_found_cycle = true;
        BreakCycle(cycle);
      }
    }
    return has_found_cycle;
  }

 private:
  static constexpr size_t kNoNode = SIZE_MAX;

  struct Holder {
    const SessionState* session;  // Only compared: the session may be gone.
    uint64_t serial;
  };
  struct Lock {
    LockName name;
    std::array<std::vector<Holder>, kLockModeCount> waiting_holders;  // By the mode that they block.
    std::vector<size_t> queue_edges;
  };
  struct Node {
    const SessionState* session;
    uint64_t wait_id;
    uint64_t serial_limit;  // It waits for the holders with a lower serial.
    uint32_t session_id;
    uint32_t lock_index;
    uint32_t first_queue_edge;  // In its lock's queue_edges.
    uint8_t queue_edge_count;
    uint8_t mode;
    bool has_unclaimed_locks;
    bool is_removed = false;
  };

  void AddHead(const LockHead& head) {
    ++visit_count_;
    Lock lock{head.name};
    LockModeSet awaited_modes = head.waiters.modes;
    for (const LockRequest* barrier = head.barriers.first; barrier != nullptr; barrier = barrier->next) {
      awaited_modes |= 1 << barrier->mode;
    }
    bool has_waiting_holder = false;
    for (const LockRequest* holder = head.holders.first; holder != nullptr; holder = holder->next) {
      ++visit_count_;
      const LockModeSet blocked_modes = GetConflictingModes(head.name.kind, holder->mode) & awaited_modes;
      if (blocked_modes == 0 || !holder->session->IsWaitingForLock()) continue;
      has_waiting_holder = true;
      for (uint8_t mode = 0; mode < kLockModeCount; ++mode) {
        if ((blocked_modes >> mode & 1) != 0)
          lock.waiting_holders[mode].push_back({holder->session, holder->serial});
      }
    }
    // No cycle passes through a lock whose holders all run. This spares copying the queue of a hot lock.
    if (!has_waiting_holder) return;

    // The last waiter of a mode waits for all that earlier ones of that mode wait for, so one edge stands for
    // all.
    std::array<size_t, kLockModeCount> last_nodes;
    last_nodes.fill(kNoNode);
    for (const LockRequest* request : {head.waiters.first, head.barriers.first}) {
      for (; request != nullptr; request = request->next) {
        if (request->wait->wait_id >= wait_id_limit_) continue;
        const bool is_barrier = request->wait->is_barrier;
        const size_t first_queue_edge = lock.queue_edges.size();
        for (uint8_t mode = 0; mode < kLockModeCount && !is_barrier && !request->is_upgrade; ++mode) {
          if (last_nodes[mode] != kNoNode && DoModesConflict(head.name.kind, request->mode, mode)) {
            lock.queue_edges.push_back(last_nodes[mode]);
          }
        }
        last_nodes[request->mode] = nodes_.size();
        nodes_.push_back({request->session, request->wait->wait_id, is_barrier ? request->serial : UINT64_MAX,
                          request->session->GetSessionId(), static_cast<uint32_t>(contended_locks_.size()),
                          static_cast<uint32_t>(first_queue_edge),
                          static_cast<uint8_t>(lock.queue_edges.size() - first_queue_edge), request->mode,
                          request->wait->has_unclaimed_locks});
      }
    }
    contended_locks_.push_back(std::move(lock));
  }

  size_t GetEdgeCount(const Node& node, bool follows_queues) const {
    return contended_locks_[node.lock_index].waiting_holders[node.mode].size() +
           (follows_queues ? node.queue_edge_count : 0);
  }

  // Returns kNoNode if the edge does not block.
  size_t GetEdgeTarget(const Node& node, size_t edge_index) const {
    const Lock& lock = contended_locks_[node.lock_index];
    const std::vector<Holder>& holders = lock.waiting_holders[node.mode];
    if (edge_index >= holders.size())
      return lock.queue_edges[node.first_queue_edge + edge_index - holders.size()];
    const Holder& holder = holders[edge_index];
    if (holder.session == node.session || holder.serial >= node.serial_limit) return kNoNode;
    const auto target = node_indexes_.find(holder.session);
    return target == node_indexes_.end() ? kNoNode : target->second;
  }

  // Each node of the result waits for the next, and the last for the first.
  std::vector<size_t> FindCycle(bool follows_queues) const {
    enum class Mark : uint8_t { kUnvisited, kOnPath, kDone };
    std::vector<Mark> marks(nodes_.size(), Mark::kUnvisited);
    std::vector<size_t> path;
    std::vector<size_t> next_edges;
    const auto visit = [&](size_t index) {
      if (marks[index] != Mark::kUnvisited || nodes_[index].is_removed) return;
      marks[index] = Mark::kOnPath;
      path.push_back(index);
      next_edges.push_back(0);
    };
    for (size_t root = 0; root < nodes_.size(); ++root) {
      for (visit(root); !path.empty();) {
        const Node& node = nodes_[path.back()];
        if (next_edges.back() == GetEdgeCount(node, follows_queues)) {
          marks[path.back()] = Mark::kDone;
          path.pop_back();
          next_edges.pop_back();
        } else if (const size_t target = GetEdgeTarget(node, next_edges.back()++); target != kNoNode) {
          if (marks[target] == Mark::kOnPath)
            return {std::find(path.begin(), path.end(), target), path.end()};
          visit(target);
        }
      }
    }
    return {};
  }

  bool WaitsForHolder(const Node& node, size_t holder_index) const {
    for (size_t edge_index = 0; edge_index < GetEdgeCount(node, /*follows_queues=*/false); ++edge_index) {
      if (GetEdgeTarget(node, edge_index) == holder_index) return true;
    }
    return false;
  }

  void BreakCycle(const std::vector<size_t>& cycle) {
    const auto get_name = [this](const Node& node) { return contended_locks_[node.lock_index].name; };
    const auto get_successor = [&](size_t position) { return cycle[(position + 1) % cycle.size()]; };
    size_t victim_position = 0;
    for (size_t position = 0; position < cycle.size(); ++position) {
      Node& node = nodes_[cycle[position]];
      // The waiter at which the cycle enters a queue is the one to move ahead.
      const Node& predecessor = nodes_[cycle[(position + cycle.size() - 1) % cycle.size()]];
      if (!WaitsForHolder(node, get_successor(position)) && WaitsForHolder(predecessor, cycle[position])) {
        CountRarePath("transaction.lock_queue_reordered");
        locks_.MoveToFront(get_name(node), node.wait_id);
        node.queue_edge_count = 0;
        return;
      }
      const Node& victim = nodes_[cycle[victim_position]];
      if (std::pair(node.has_unclaimed_locks, node.wait_id) >
          std::pair(victim.has_unclaimed_locks, victim.wait_id))
        victim_position = position;
    }
    for (const size_t index : cycle) {
      if (!locks_.IsWaiting(get_name(nodes_[index]), nodes_[index].wait_id)) {
        nodes_[index].is_removed = true;
        return;
      }
    }
    CountRarePath("transaction.deadlock");
    Node& victim = nodes_[cycle[victim_position]];
    locks_.FailAsDeadlock(get_name(victim), victim.wait_id,
                          nodes_[get_successor(victim_position)].session_id);
    victim.is_removed = true;
  }

  LockTable& locks_;
  const uint64_t wait_id_limit_;
  int64_t visit_count_ = 0;
  std::vector<Lock> contended_locks_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<const SessionState*, size_t> node_indexes_;
};

}  // namespace

void RunLockMonitor(LockTable& locks, int64_t deadlock_check_delay_ns) {
  // A search for expired waits visits every waiter, so deadlines that are close together share one.
  constexpr int64_t kMinTimeoutIntervalNs = 2 * kMillisecond;
  // Keeps the search for deadlocks to a few percent of a core.
  constexpr int64_t kDelayPerVisitNs = 2 * kMicrosecond;
  int64_t check_delay_ns = deadlock_check_delay_ns;
  WakeSignal& signal = locks.GetMonitorSignal();
  int64_t next_check_ns = io::kNoDeadline;
  int64_t earliest_timeout_ns = 0;
  while (!signal.IsStopped()) {
    signal.Clear();
    const int64_t now_ns = io::GetMonotonicNs();
    if (now_ns >= std::max(locks.GetNextDeadlineNs(), earliest_timeout_ns)) {
      locks.FailExpiredWaits(now_ns);
      earliest_timeout_ns = now_ns + kMinTimeoutIntervalNs;
    }
    bool needs_check = false;
    if (now_ns >= next_check_ns) {
      WaitGraph graph(locks, locks.ClearNewWaits());
      needs_check = graph.BreakCycles();
      check_delay_ns = deadlock_check_delay_ns + graph.GetVisitCount() * kDelayPerVisitNs;
      next_check_ns = io::kNoDeadline;
    }
    if (next_check_ns == io::kNoDeadline && (needs_check || locks.HasNewWaits())) {
      next_check_ns = now_ns + check_delay_ns;
    }
    signal.Wait(std::min(next_check_ns, std::max(locks.GetNextDeadlineNs(), earliest_timeout_ns)));
  }
}

}  // namespace tusker::transaction
