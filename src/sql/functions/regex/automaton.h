// A nondeterministic automaton over code points, which runs in either direction as a lazily built
// deterministic one.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/functions/regex/syntax.h"
#include "sql/types/interruption.h"

namespace tusker::sql::regex {

// A part of the automaton that paths enter only at `entry` and leave only at `exit`, so it can run by itself.
struct Fragment {
  uint32_t entry;
  uint32_t exit;
};

enum class Direction : uint8_t { kForward, kBackward };

// Serves one fiber at a time. Offsets are in bytes and at character boundaries.
class Automaton {
 public:
  // `pattern` must outlive it.
  explicit Automaton(const Pattern& pattern) : pattern_(pattern) {}

  // A fragment without a path.
  Fragment AddFragment();
  // A back reference accepts whatever its group could match, so the caller must verify it.
  Fragment AddFragment(const Node& node);
  void AddEmptyEdge(uint32_t source, uint32_t target) { AddEdge(source, target, Node::Kind::kSequence, 0); }
  // Call it once, before the first scan.
  void FinishBuilding();

  // Reads `text` from `start` toward `limit`, and calls `visit` with each offset at which a match of
  // `fragment` ends, until that returns true. Returns whether it did.
  bool Scan(Fragment fragment, Direction direction, std::string_view text, size_t start, size_t limit,
            absl::FunctionRef<bool(size_t)> visit);
  // Returns a lower and an upper bound for the beginning of the first match at or after `start`, if there is
  // one.
  std::optional<std::pair<size_t, size_t>> LocateMatch(Fragment fragment, std::string_view text,
                                                       size_t start);

  size_t GetSizeBytes() const;

 private:
  // What anchors need to know about an adjacent character.
  enum class Neighbor : uint8_t { kNone, kNewline, kWord, kOther };

  struct Edge {
    uint32_t source;
    uint32_t target;
    uint32_t operand;
    Node::Kind kind;  // kSet, kAnchor, kLookaround, or kSequence for an empty edge.
  };

  // A state of the deterministic automaton.
  struct State {
    bool operator==(const State&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const State& state) {
      return Hash::combine(std::move(hash), state.vertices, state.fragment_exit, state.previous);
    }

    std::vector<uint32_t> vertices;  // Before the edges that read no character are followed.
    uint32_t fragment_entry;         // In the direction of the scan.
    uint32_t fragment_exit;
    Direction direction;
    bool is_unanchored;  // A match can begin at every offset.
    Neighbor previous;
  };

  // The first index of a state's row in ascii_transitions_, shifted left, and these flags.
  using Transition = uint32_t;
  static constexpr Transition kMatchedBefore = 1;  // A match ended before the character.
  static constexpr Transition kNoPartialMatch = 2;
  static constexpr int kFlagBitCount = 2;
  static constexpr Transition kUnknown = ~Transition{0};

  void AddEdge(uint32_t source, uint32_t target, Node::Kind kind, uint32_t operand);
  void AddPaths(const Node& node, uint32_t source, uint32_t target, bool ignores_constraints);
  void AddRepetition(const Node& node, uint32_t source, uint32_t target, bool ignores_constraints);
  void AssignAsciiColumns();

  Neighbor ClassifyNeighbor(uint32_t code_point) const;
  static bool IsAnchorSatisfied(Anchor anchor, Neighbor before, Neighbor after);
  bool IsLookaroundSatisfied(uint32_t index, std::string_view text, size_t offset);
  Transition InternState(State state);
  Transition GetInitialState(Fragment fragment, Direction direction, bool is_unanchored, uint32_t previous);
  // Reads `code_point`, which is next at `offset`, or 0 at the end of `text`.
  Transition Advance(Transition current, uint32_t code_point, std::string_view text, size_t offset);
  Transition ComputeTransition(uint32_t row, uint32_t code_point, std::string_view text, size_t offset);

  const Pattern& pattern_;
  uint32_t vertex_count_ = 0;
  // Indexed by Direction. The edges are ordered by source, and each vertex has the index of its first.
  std::array<std::vector<Edge>, 2> edges_;
  std::array<std::vector<uint32_t>, 2> first_edges_;
  std::vector<Fragment> lookarounds_;
  bool has_word_anchor_ = false;
  // ASCII characters that the pattern does not distinguish share a column.
  std::array<uint8_t, 128> ascii_columns_{};
  uint32_t column_count_ = 0;

  // The cache, which is emptied when it is full.
  absl::node_hash_map<State, Transition> state_rows_;
  std::vector<const State*> states_;
  std::vector<Transition> ascii_transitions_;
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, Transition> other_transitions_;
  absl::flat_hash_map<uint32_t, Transition> initial_states_;
  size_t cache_bytes_ = 0;
  uint64_t cache_generation_ = 0;

  std::vector<uint64_t> visit_numbers_;  // For each vertex, the last traversal that reached it.
  uint64_t traversal_count_ = 0;
  InterruptionCounter interruption_;
};

}  // namespace tusker::sql::regex
