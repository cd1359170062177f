#include "sql/functions/regex/automaton.h"

#include <algorithm>
#include <numeric>

#include "common/check.h"
#include "sql/types/character_locale.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"

namespace tusker::sql::regex {
namespace {

using Text = std::string_view;
using enum Node::Kind;
using enum Direction;

constexpr size_t kMaxEdgeCount = 50'000;
constexpr size_t kMaxCacheBytes = 256 << 10;
constexpr size_t kHashEntryBytes = 24;

// These two move `offset` over one character and return it. Text has no NUL, so 0 stands for either end.
[[gnu::always_inline]] inline uint32_t ReadForward(Text text, size_t& offset) {
  if (offset >= text.size()) return 0;
  if (static_cast<uint8_t>(text[offset]) < 0x80) [[likely]]
    return text[offset++];
  Text rest = text.substr(offset);
  const uint32_t code_point = ConsumeCodePoint(rest);
  offset = text.size() - rest.size();
  return code_point;
}

uint32_t ReadBackward(Text text, size_t& offset) {
  if (offset == 0) return 0;
  do {
    --offset;
  } while (offset > 0 && IsContinuationByte(text[offset]));
  size_t start = offset;
  return ReadForward(text, start);
}

}  // namespace

Fragment Automaton::AddFragment() {
  vertex_count_ += 2;
  return {vertex_count_ - 2, vertex_count_ - 1};
}

Fragment Automaton::AddFragment(const Node& node) {
  const Fragment fragment = AddFragment();
  AddPaths(node, fragment.entry, fragment.exit, /*ignores_constraints=*/false);
  return fragment;
}

void Automaton::AddEdge(uint32_t source, uint32_t target, Node::Kind kind, uint32_t operand) {
  if (edges_[0].size() == kMaxEdgeCount) ThrowInvalidPattern("regular expression is too complex");
  ReserveScratchMemory(GetSizeBytes());
  edges_[0].push_back({source, target, operand, kind});
  edges_[1].push_back({target, source, operand, kind});
}

// Adds no edge into `source` or out of `target`, so alternatives can share both.
void Automaton::AddPaths(const Node& node, uint32_t source, uint32_t target, bool ignores_constraints) {
  io::CheckStackDepth();
  switch (node.kind) {
    case kAnchor:
    case kLookaround:
      if (ignores_constraints) return AddEmptyEdge(source, target);
      [[fallthrough]];
    case kSet:
      return AddEdge(source, target, node.kind, node.operand);
    case kBackReference:
      return AddPaths(*pattern_.groups[node.operand - 1], source, target, /*ignores_constraints=*/true);
    case kRepetition:
      return AddRepetition(node, source, target, ignores_constraints);
    case kSequence:
      if (node.children.empty()) AddEmptyEdge(source, target);
      for (size_t index = 0; index < node.children.size(); ++index) {
        const uint32_t next = index + 1 == node.children.size() ? target : vertex_count_++;
        AddPaths(*node.children[index], std::exchange(source, next), next, ignores_constraints);
      }
      return;
    case kCapture:
    case kAlternation:
      for (const Node* child : node.children) AddPaths(*child, source, target, ignores_constraints);
  }
}

void Automaton::AddRepetition(const Node& node, uint32_t source, uint32_t target, bool ignores_constraints) {
  const int copy_count = node.max_count == kUnbounded ? std::max(node.min_count, 1) : node.max_count;
  for (int index = 0; index < copy_count; ++index) {
    if (index >= node.min_count) AddEmptyEdge(source, target);
    const uint32_t next = vertex_count_++;
    if (node.max_count == kUnbounded && index + 1 == copy_count) {
      const uint32_t loop_start = vertex_count_++;
      AddEmptyEdge(std::exchange(source, loop_start), loop_start);
      AddEmptyEdge(next, loop_start);
    }
    AddPaths(*node.children[0], std::exchange(source, next), next, ignores_constraints);
  }
  AddEmptyEdge(source, target);
}

void Automaton::FinishBuilding() {
  for (const Lookaround& lookaround : pattern_.lookarounds)
    lookarounds_.push_back(AddFragment(*lookaround.body));
  for (size_t direction = 0; direction < 2; ++direction) {
    std::ranges::sort(edges_[direction], {}, &Edge::source);
    std::vector<uint32_t>& first_edges = first_edges_[direction];
    first_edges.resize(vertex_count_ + 1);
    for (const Edge& edge : edges_[direction]) {
      ++first_edges[edge.source + 1];
      has_word_anchor_ |= edge.kind == kAnchor && static_cast<Anchor>(edge.operand) >= Anchor::kWordStart;
    }
    std::partial_sum(first_edges.begin(), first_edges.end(), first_edges.begin());
  }
  visit_numbers_.resize(vertex_count_);
  AssignAsciiColumns();
}

// Starts with one column for each Neighbor, and lets each set split the columns.
void Automaton::AssignAsciiColumns() {
  for (uint32_t byte = 0; byte < ascii_columns_.size(); ++byte)
    ascii_columns_[byte] = static_cast<uint8_t>(ClassifyNeighbor(byte));
  column_count_ = static_cast<uint32_t>(Neighbor::kOther) + 1;
  for (const CharacterSet& set : pattern_.sets) {
    std::array<std::optional<uint8_t>, 256> split_columns;
    column_count_ = 0;
    for (uint32_t byte = 0; byte < ascii_columns_.size(); ++byte) {
      std::optional<uint8_t>& column = split_columns[2 * ascii_columns_[byte] + set.Contains(byte)];
      if (!column) column = column_count_++;
      ascii_columns_[byte] = *column;
    }
  }
}

size_t Automaton::GetSizeBytes() const {
  return 2 * edges_[0].capacity() * sizeof(Edge) + vertex_count_ * (2 * sizeof(uint32_t) + sizeof(uint64_t)) +
         pattern_.nodes.size() * sizeof(Node) + cache_bytes_;
}

Automaton::Neighbor Automaton::ClassifyNeighbor(uint32_t code_point) const {
  if (code_point == 0) return Neighbor::kNone;
  if (code_point == '\n') return Neighbor::kNewline;
  return has_word_anchor_ && IsInCharacterClass(code_point, CharacterClass::kWord, pattern_.locale)
             ? Neighbor::kWord
             : Neighbor::kOther;
}

bool Automaton::IsAnchorSatisfied(Anchor anchor, Neighbor before, Neighbor after) {
  const bool is_word_before = before == Neighbor::kWord;
  const bool is_word_after = after == Neighbor::kWord;
  switch (anchor) {
    case Anchor::kTextStart:
      return before == Neighbor::kNone;
    case Anchor::kTextEnd:
      return after == Neighbor::kNone;
    case Anchor::kLineStart:
      return before <= Neighbor::kNewline;
    case Anchor::kLineEnd:
      return after <= Neighbor::kNewline;
    case Anchor::kWordStart:
      return !is_word_before && is_word_after;
    case Anchor::kWordEnd:
      return is_word_before && !is_word_after;
    case Anchor::kWordBoundary:
      return is_word_before != is_word_after;
    case Anchor::kNoWordBoundary:
      return is_word_before == is_word_after;
  }
  TUSKER_UNREACHABLE();
}

bool Automaton::IsLookaroundSatisfied(uint32_t index, Text text, size_t offset) {
  io::CheckStackDepth();
  const Lookaround& lookaround = pattern_.lookarounds[index];
  return Scan(lookarounds_[index], lookaround.is_behind ? kBackward : kForward, text, offset,
              lookaround.is_behind ? 0 : text.size(), [](size_t) { return true; }) != lookaround.is_negated;
}

// Invalidates every earlier Transition if it empties the cache.
Automaton::Transition Automaton::InternState(State state) {
  if (cache_bytes_ > kMaxCacheBytes) {
    state_rows_.clear();
    states_.clear();
    ascii_transitions_.clear();
    other_transitions_.clear();
    initial_states_.clear();
    cache_bytes_ = 0;
    ++cache_generation_;
  }
  const Transition transition =
      (ascii_transitions_.size() << kFlagBitCount) | (state.vertices.empty() ? kNoPartialMatch : 0);
  if (const auto known = state_rows_.find(state); known != state_rows_.end()) return known->second;
  cache_bytes_ +=
      sizeof state + kHashEntryBytes + (state.vertices.capacity() + column_count_) * sizeof(uint32_t);
  ReserveScratchMemory(GetSizeBytes());
  ascii_transitions_.resize(ascii_transitions_.size() + column_count_, kUnknown);
  states_.push_back(&state_rows_.emplace(std::move(state), transition).first->first);
  return transition;
}

Automaton::Transition Automaton::GetInitialState(Fragment fragment, Direction direction, bool is_unanchored,
                                                 uint32_t previous) {
  if (direction == kBackward) std::swap(fragment.entry, fragment.exit);
  const Neighbor neighbor = ClassifyNeighbor(previous);
  const uint32_t key = fragment.entry * 8 + static_cast<uint32_t>(neighbor) * 2 + is_unanchored;
  if (const auto known = initial_states_.find(key); known != initial_states_.end()) return known->second;
  State state{{}, fragment.entry, fragment.exit, direction, is_unanchored, neighbor};
  if (!is_unanchored) state.vertices = {fragment.entry};
  const Transition transition = InternState(std::move(state));
  cache_bytes_ += kHashEntryBytes;
  return initial_states_[key] = transition;
}

[[gnu::always_inline]] inline Automaton::Transition Automaton::Advance(Transition current,
                                                                       uint32_t code_point, Text text,
                                                                       size_t offset) {
  interruption_.AddSteps();
  const uint32_t row = current >> kFlagBitCount;
  if (code_point < ascii_columns_.size()) [[likely]] {
    const Transition known = ascii_transitions_[row + ascii_columns_[code_point]];
    if (known != kUnknown) [[likely]]
      return known;
  } else if (const auto known = other_transitions_.find({row, code_point});
             known != other_transitions_.end()) {
    return known->second;
  }
  return ComputeTransition(row, code_point, text, offset);
}

Automaton::Transition Automaton::ComputeTransition(uint32_t row, uint32_t code_point, Text text,
                                                   size_t offset) {
  State state = *states_[row / column_count_];
  const uint64_t generation = cache_generation_;
  std::vector<uint32_t> pending = std::exchange(state.vertices, {});
  if (state.is_unanchored) pending.push_back(state.fragment_entry);
  Neighbor after = ClassifyNeighbor(code_point);
  Neighbor before = std::exchange(state.previous, after);
  if (state.direction == kBackward) std::swap(before, after);
  const auto direction = static_cast<size_t>(state.direction);
  // A lookaround has vertices of its own, so its traversals do not disturb this one.
  const uint64_t visit_number = ++traversal_count_;
  bool has_matched = false;
  bool depends_on_offset = false;
  while (!pending.empty()) {
    interruption_.AddSteps();
    const uint32_t vertex = pending.back();
    pending.pop_back();
    has_matched |= vertex == state.fragment_exit;
    if (vertex == state.fragment_exit || std::exchange(visit_numbers_[vertex], visit_number) == visit_number)
      continue;
    for (uint32_t index = first_edges_[direction][vertex]; index < first_edges_[direction][vertex + 1];
         ++index) {
      const Edge& edge = edges_[direction][index];
      depends_on_offset |= edge.kind == kLookaround;
      if (edge.kind == kSet) {
        if (code_point != 0 && pattern_.sets[edge.operand].Contains(code_point))
          state.vertices.push_back(edge.target);
      } else if (edge.kind == kSequence ||
                 (edge.kind == kAnchor ? IsAnchorSatisfied(static_cast<Anchor>(edge.operand), before, after)
                                       : IsLookaroundSatisfied(edge.operand, text, offset))) {
        pending.push_back(edge.target);
      }
    }
  }
  std::ranges::sort(state.vertices);
  state.vertices.erase(std::unique(state.vertices.begin(), state.vertices.end()), state.vertices.end());
  const Transition transition = InternState(std::move(state)) | (has_matched ? kMatchedBefore : 0);
  if (depends_on_offset || generation != cache_generation_) return transition;
  if (code_point < ascii_columns_.size())
    return ascii_transitions_[row + ascii_columns_[code_point]] = transition;
  cache_bytes_ += kHashEntryBytes;
  return other_transitions_[{row, code_point}] = transition;
}

bool Automaton::Scan(Fragment fragment, Direction direction, Text text, size_t start, size_t limit,
                     absl::FunctionRef<bool(size_t)> visit) {
  const bool is_forward = direction == kForward;
  size_t offset = start;
  Transition state = GetInitialState(fragment, direction, /*is_unanchored=*/false,
                                     is_forward ? ReadBackward(text, start) : ReadForward(text, start));
  for (size_t next_offset = offset;; offset = next_offset) {
    state = Advance(state, is_forward ? ReadForward(text, next_offset) : ReadBackward(text, next_offset),
                    text, offset);
    if ((state & kMatchedBefore) != 0 && visit(offset)) return true;
    if ((state & kNoPartialMatch) != 0 || (is_forward ? next_offset > limit : next_offset < limit))
      return false;
  }
}

std::optional<std::pair<size_t, size_t>> Automaton::LocateMatch(Fragment fragment, Text text, size_t start) {
  size_t offset = start;
  size_t lower_bound = start;
  Transition state = GetInitialState(fragment, kForward, /*is_unanchored=*/true, ReadBackward(text, start));
  for (size_t next_offset = offset;; offset = next_offset) {
    state = Advance(state, ReadForward(text, next_offset), text, offset);
    if ((state & kMatchedBefore) != 0) return std::pair(lower_bound, offset);
    if (offset == text.size()) return std::nullopt;
    if ((state & kNoPartialMatch) != 0) lower_bound = next_offset;
  }
}

}  // namespace tusker::sql::regex
