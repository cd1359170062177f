// The extension pg_trgm, without strict word similarity.
#include <absl/container/flat_hash_set.h>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/functions/extensions/trigrams.h"
#include "sql/types/array.h"
#include "sql/types/character_locale.h"
#include "sql/types/interruption.h"
#include "sql/types/scalar_format.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

constexpr Text kThresholdSetting = "pg_trgm.similarity_threshold";

absl::flat_hash_set<uint64_t> CollectTrigrams(Text text) {
  absl::flat_hash_set<uint64_t> trigrams(std::min<size_t>(2 * text.size(), 1024));
  VisitTrigrams(text, [&](uint64_t trigram) {
    trigrams.insert(trigram);
    ReserveScratchMemory(trigrams.capacity() * sizeof trigram);
  });
  return trigrams;
}

// The sizes of the intersection and the union of two sets.
struct Overlap {
  float GetSimilarity() const {
    return shared_count == 0 ? 0 : static_cast<float>(shared_count) / static_cast<float>(union_count);
  }
  // For a trigram that enters (1) or leaves (-1) the second set.
  void Update(bool is_in_first_set, int change) { (is_in_first_set ? shared_count : union_count) += change; }

  int64_t shared_count;
  int64_t union_count;
};

float ComputeSimilarity(Text left, Text right) {
  const absl::flat_hash_set<uint64_t> left_trigrams = CollectTrigrams(left);
  Overlap overlap{0, std::ssize(left_trigrams)};
  for (const uint64_t trigram : CollectTrigrams(right)) overlap.Update(left_trigrams.contains(trigram), 1);
  return overlap.GetSimilarity();
}

// The best similarity between `word` and a window of consecutive trigrams of `text`. As in PostgreSQL the
// search is greedy: the window grows to each shared trigram in turn, and then drops for good the prefix that
// it is best without.
float ComputeWordSimilarity(Text word, Text text) {
  const absl::flat_hash_set<uint64_t> word_trigrams = CollectTrigrams(word);
  std::vector<uint64_t> window;  // Distinct, in the order of their last occurrences.
  Overlap overlap{0, std::ssize(word_trigrams)};
  float best_similarity = 0;
  InterruptionCounter interruption;
  VisitTrigrams(text, [&](uint64_t trigram) {
    const bool is_shared = word_trigrams.contains(trigram);
    if (window.empty() && !is_shared) return;
    interruption.AddSteps(window.size());
    if (std::erase(window, trigram) == 0) overlap.Update(is_shared, 1);
    window.push_back(trigram);
    if (!is_shared) return;
    Overlap rest = overlap;
    auto best_start = window.begin();
    for (auto start = window.begin(); start != window.end(); ++start) {
      if (rest.GetSimilarity() > overlap.GetSimilarity()) {
        overlap = rest;
        best_start = start;
      }
      rest.Update(word_trigrams.contains(*start), -1);
    }
    window.erase(window.begin(), best_start);
    best_similarity = std::max(best_similarity, overlap.GetSimilarity());
  });
  return best_similarity;
}

Value ListTrigrams(const FunctionCall& call, Text text) {
  const absl::flat_hash_set<uint64_t> trigrams = CollectTrigrams(text);
  std::vector<uint64_t> sorted(trigrams.begin(), trigrams.end());
  std::ranges::sort(sorted);
  const std::span<Value> values = call.arena.NewArray<Value>(sorted.size());
  std::ranges::transform(sorted, values.begin(), [&](uint64_t trigram) {
    std::string characters;
    AppendTrigram(trigram, characters);
    return CopyBytes(call.arena, characters);
  });
  return MakeArray(kText, values, call.arena);
}

float ShowThreshold(const FunctionCall& call) {
  return static_cast<float>(GetSimilarityThreshold(call.context, /*is_for_words=*/false));
}

float SetThreshold(const FunctionCall& call, double threshold) {
  call.context.SetSetting(kThresholdSetting, fmt::format("{}", static_cast<float>(threshold)),
                          /*is_local=*/false);
  return ShowThreshold(call);
}

bool HasSimilarWord(const FunctionCall& call, Text word, Text text) {
  return ComputeWordSimilarity(word, text) >= GetSimilarityThreshold(call.context, /*is_for_words=*/true);
}

constexpr Function kFunctions[] = {
    Define<ComputeWordSimilarity>("word_similarity", {kText, kText}, kFloat4),
    Define<ComputeSimilarity>("similarity", {kText, kText}, kFloat4),
    Define<ListTrigrams>("show_trgm", {kText}, kTextArray),
    Define<ShowThreshold>("show_limit", {}, kFloat4).Stable(),
    Define<SetThreshold>("set_limit", {kFloat4}, kFloat4).Volatile(),
};

constexpr Function kOperators[] = {
    Define<HasSimilarWord>("<%", {kText, kText}, kBool).Stable(),
    Define("%>", {kText, kText}, kBool,
           [](const FunctionCall& call, Text text, Text word) { return HasSimilarWord(call, word, text); })
        .Stable(),
    Define("<<->", {kText, kText}, kFloat4,
           [](Text word, Text text) { return 1 - ComputeWordSimilarity(word, text); }),
    Define("<->>", {kText, kText}, kFloat4,
           [](Text text, Text word) { return 1 - ComputeWordSimilarity(word, text); }),
    Define("%", {kText, kText}, kBool,
           [](const FunctionCall& call, Text left, Text right) {
             return ComputeSimilarity(left, right) >=
                    GetSimilarityThreshold(call.context, /*is_for_words=*/false);
           })
        .Stable(),
    Define("<->", {kText, kText}, kFloat4,
           [](Text left, Text right) { return 1 - ComputeSimilarity(left, right); }),
};

}  // namespace

void AppendTrigram(uint64_t trigram, std::string& output) {
  constexpr int kBitCount = TrigramScanner::kCodePointBits;
  for (const int position : {2, 1, 0})
    AppendCodePoint((trigram >> (position * kBitCount)) & ((1 << kBitCount) - 1), output);
}

double GetSimilarityThreshold(FunctionContext& context, bool is_for_words) {
  return ParseFloat(
      kFloat8, *context.FindSetting(is_for_words ? "pg_trgm.word_similarity_threshold" : kThresholdSetting));
}

std::span<const Function> GetTrigramFunctions() { return kFunctions; }
std::span<const Function> GetTrigramOperators() { return kOperators; }

}  // namespace tusker::sql
