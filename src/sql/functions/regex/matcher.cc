#include "sql/functions/regex/matcher.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

#include "common/check.h"
#include "sql/types/character_locale.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"

namespace tusker::sql::regex {
namespace {

using Text = std::string_view;

// A set of distances in bytes, as a bitmap.
class LengthSet {
 public:
  // `total_bytes` counts the memory of all sets that exist at one time.
  explicit LengthSet(size_t& total_bytes) : total_bytes_(total_bytes) {}
  LengthSet(const LengthSet&) = delete;
  ~LengthSet() { total_bytes_ -= words_.size() * sizeof(uint64_t); }

  void Add(size_t length) {
    if (length / 64 >= words_.size()) {
      const size_t added_bytes = (length / 64 + 1 - words_.size()) * sizeof(uint64_t);
      ReserveScratchMemory(total_bytes_ + added_bytes);
      words_.resize(length / 64 + 1);
      total_bytes_ += added_bytes;
    }
    words_[length / 64] |= uint64_t{1} << (length % 64);
  }

  bool Contains(size_t length) const {
    return length / 64 < words_.size() && ((words_[length / 64] >> (length % 64)) & 1) != 0;
  }

  // Calls `accept` with each length, the preferred first, until it returns true.
  template <typename Predicate>
  bool TryEach(Preference preference, const Predicate& accept) const {
    const bool is_ascending = preference == Preference::kShortest;
    for (size_t count = 0; count < words_.size(); ++count) {
      const size_t index = is_ascending ? count : words_.size() - 1 - count;
      for (uint64_t word = words_[index]; word != 0;) {
        const int bit = is_ascending ? std::countr_zero(word) : 63 - std::countl_zero(word);
        if (accept(index * 64 + bit)) return true;
        word ^= uint64_t{1} << bit;
      }
    }
    return false;
  }

 private:
  size_t& total_bytes_;
  absl::InlinedVector<uint64_t, 4> words_;
};

class Matcher {
 public:
  Matcher(Program& program, Text text, std::vector<Text>& groups)
      : program_(program), automaton_(program.automaton), text_(text), groups_(groups) {}

  bool Search(size_t start) {
    groups_.assign(program_.pattern.groups.size() + 1, Text());
    if (program_.is_anchored) return start == 0 && MatchAt(0);
    if (start > text_.size()) return false;
    // Only a back reference makes a located match fail. PostgreSQL then does not search again from the end of
    // the text, and so neither does this.
    do {
      const auto bounds = automaton_.LocateMatch(program_.root->fragment, text_, start);
      if (!bounds) return false;
      for (start = bounds->first; start <= bounds->second;
           start += start < text_.size() ? GetCharacterSize(text_[start]) : 1) {
        if (MatchAt(start)) return true;
      }
    } while (start < text_.size());
    return false;
  }

 private:
  void CollectLengths(const Part& part, Direction direction, size_t start, size_t limit, LengthSet& lengths) {
    automaton_.Scan(part.fragment, direction, text_, start, limit, [&](size_t offset) {
      lengths.Add(direction == Direction::kForward ? offset - start : start - offset);
      return false;
    });
  }

  // The preferred end, from `min_end` to `max_end`, of a match of `part` that begins at `begin`.
  std::optional<size_t> FindEnd(const Part& part, size_t begin, size_t min_end, size_t max_end) {
    std::optional<size_t> end;
    automaton_.Scan(part.fragment, Direction::kForward, text_, begin, max_end, [&](size_t offset) {
      if (offset >= min_end) end = offset;
      return end && part.traits.preference == Preference::kShortest;
    });
    return end;
  }

  // The end that is preferred next after `rejected_end`.
  std::optional<size_t> FindNextEnd(const Part& part, size_t begin, size_t rejected_end, size_t max_end) {
    if (part.traits.preference == Preference::kShortest)
      return FindEnd(part, begin, rejected_end + 1, max_end);
    return rejected_end == begin ? std::nullopt : FindEnd(part, begin, begin, rejected_end - 1);
  }

  bool MatchAt(size_t begin) {
    const Part& root = *program_.root;
    std::optional<size_t> end = FindEnd(root, begin, begin, text_.size());
    while (end && !Divide(root, begin, *end)) end = FindNextEnd(root, begin, *end, text_.size());
    if (end) groups_[0] = text_.substr(begin, *end - begin);
    return end.has_value();
  }

  // Sets the groups of `part`, whose fragment accepts the text from `begin` to `end`. Fails, and leaves them
  // unset, only because of a back reference.
  bool Divide(const Part& part, size_t begin, size_t end) {
    if (!part.traits.has_capture && !part.traits.has_back_reference) return true;
    io::CheckStackDepth();
    switch (part.kind) {
      case Part::Kind::kCapture:
        if (!Divide(*part.children[0], begin, end)) return false;
        groups_[part.group_number] = text_.substr(begin, end - begin);
        return true;
      case Part::Kind::kConcatenation:
        return DivideConcatenation(*part.children[0], *part.children[1], begin, end);
      case Part::Kind::kAlternation:
        return std::ranges::any_of(part.children, [&](const Part* branch) {
          return FindEnd(*branch, begin, end, end) && Divide(*branch, begin, end);
        });
      case Part::Kind::kIteration:
        return DivideIteration(part, begin, end);
      case Part::Kind::kBackReference:
        return MatchesBackReference(part, text_.substr(begin, end - begin));
      case Part::Kind::kLeaf:
        break;
    }
    TUSKER_UNREACHABLE();
  }

  void ClearGroups(const Part& part) {
    if (!part.traits.has_capture) return;
    io::CheckStackDepth();
    interruption_.AddSteps();
    if (part.kind == Part::Kind::kCapture) groups_[part.group_number] = {};
    for (const Part* child : part.children) ClearGroups(*child);
  }

  // One scan from each end finds every offset at which the two sides can meet.
  bool DivideConcatenation(const Part& left, const Part& right, size_t begin, size_t end) {
    LengthSet left_lengths(length_set_bytes_);
    LengthSet right_lengths(length_set_bytes_);
    CollectLengths(left, Direction::kForward, begin, end, left_lengths);
    CollectLengths(right, Direction::kBackward, end, begin, right_lengths);
    return left_lengths.TryEach(left.traits.preference, [&](size_t length) {
      const size_t middle = begin + length;
      interruption_.AddSteps();
      if (!right_lengths.Contains(end - middle) || !Divide(left, begin, middle)) return false;
      if (Divide(right, middle, end)) return true;
      ClearGroups(left);
      return false;
    });
  }

  // A depth-first search for the ends of the iterations.
  bool DivideIteration(const Part& part, size_t begin, size_t end) {
    const Part& body = *part.children[0];
    const bool allows_no_iteration = part.min_count == 0 && begin == end;
    if (allows_no_iteration && body.traits.preference == Preference::kShortest) return true;
    const auto min_count = static_cast<size_t>(part.min_count);
    const size_t max_count = part.max_count == kUnbounded ? SIZE_MAX : part.max_count;
    std::vector<uint32_t> starts = {static_cast<uint32_t>(begin)};
    for (std::optional<size_t> next = FindEnd(body, begin, begin, end);;) {
      ClearGroups(body);
      if (!next) {
        if (starts.size() == 1) return allows_no_iteration;
        next = starts.back();
        starts.pop_back();
      } else if (*next == end) {
        if (starts.size() >= min_count && Divide(body, starts.back(), end)) return true;
      } else if (starts.size() < max_count &&
                 // An iteration is empty only if the minimum count cannot be reached otherwise.
                 (*next > starts.back() ||
                  (starts.size() < min_count &&
                   GetPrefixSize(text_.substr(*next), min_count - starts.size()) >= end - *next)) &&
                 (!body.traits.has_back_reference || Divide(body, starts.back(), *next))) {
        ReserveScratchMemory(length_set_bytes_ + starts.size() * sizeof starts[0]);
        starts.push_back(*next);
        next = FindEnd(body, *next, *next, end);
        continue;
      }
      next = FindNextEnd(body, starts.back(), *next, end);
    }
  }

  bool MatchesBackReference(const Part& part, Text rest) {
    const Text group = groups_[part.group_number];
    if (group.empty()) return group.data() != nullptr && rest.empty();
    int64_t count = 0;
    for (; !rest.empty(); ++count) {
      for (Text expected = group; !expected.empty();) {
        interruption_.AddSteps();
        if (rest.empty()) return false;
        const uint32_t left = ConsumeCodePoint(expected);
        const uint32_t right = ConsumeCodePoint(rest);
        if (left != right &&
            (!program_.pattern.ignores_case || ToLowerCodePoint(left, program_.pattern.locale) !=
                                                   ToLowerCodePoint(right, program_.pattern.locale)))
          return false;
      }
    }
    return count >= part.min_count && (count <= part.max_count || part.max_count == kUnbounded);
  }

  const Program& program_;
  Automaton& automaton_;
  const Text text_;
  std::vector<Text>& groups_;
  size_t length_set_bytes_ = 0;
  InterruptionCounter interruption_;
};

}  // namespace

bool FindMatch(Program& program, std::string_view text, size_t start, std::vector<std::string_view>& groups) {
  return Matcher(program, text, groups).Search(start);
}

}  // namespace tusker::sql::regex
