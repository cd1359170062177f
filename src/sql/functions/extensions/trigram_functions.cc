// The extension pg_trgm, without word similarity.
#include <absl/container/flat_hash_set.h>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/types/array.h"
#include "sql/types/character_locale.h"
#include "sql/types/interruption.h"
#include "sql/types/scalar_format.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

constexpr Text kThresholdSetting = "pg_trgm.similarity_threshold";
constexpr int kCodePointBits = 21;
constexpr uint64_t kCodePointMask = (1 << kCodePointBits) - 1;

// A trigram is three code points of a lower-case word that has two spaces before it and one after it.
absl::flat_hash_set<uint64_t> CollectTrigrams(Text text) {
  constexpr uint64_t kWordStart = uint64_t{' '} << kCodePointBits | ' ';
  absl::flat_hash_set<uint64_t> trigrams(std::min<size_t>(2 * text.size(), 1024));
  uint64_t trigram = kWordStart;
  for (InterruptionCounter interruption; !text.empty() || trigram != kWordStart; interruption.AddSteps()) {
    const uint32_t code_point = text.empty() ? ' ' : ConsumeCodePoint(text);
    const bool is_in_word = IsInCharacterClass(code_point, CharacterClass::kAlnum);
    if (!is_in_word && trigram == kWordStart) continue;
    trigram =
        (trigram << kCodePointBits | (is_in_word ? ToLowerCodePoint(code_point) : ' ')) & (UINT64_MAX >> 1);
    trigrams.insert(trigram);
    ReserveScratchMemory(trigrams.capacity() * sizeof trigram);
    if (!is_in_word) trigram = kWordStart;
  }
  return trigrams;
}

float ComputeSimilarity(Text left, Text right) {
  const absl::flat_hash_set<uint64_t> left_trigrams = CollectTrigrams(left);
  const absl::flat_hash_set<uint64_t> right_trigrams = CollectTrigrams(right);
  const size_t shared_count = std::ranges::count_if(
      left_trigrams, [&](uint64_t trigram) { return right_trigrams.contains(trigram); });
  return shared_count == 0
             ? 0
             : static_cast<float>(shared_count) /
                   static_cast<float>(left_trigrams.size() + right_trigrams.size() - shared_count);
}

Value ListTrigrams(const FunctionCall& call, Text text) {
  const absl::flat_hash_set<uint64_t> trigrams = CollectTrigrams(text);
  std::vector<uint64_t> sorted(trigrams.begin(), trigrams.end());
  std::ranges::sort(sorted);
  const std::span<Value> values = call.arena.NewArray<Value>(sorted.size());
  std::ranges::transform(sorted, values.begin(), [&](uint64_t trigram) {
    std::string characters;
    for (const int position : {2, 1, 0})
      AppendCodePoint((trigram >> (position * kCodePointBits)) & kCodePointMask, characters);
    return CopyBytes(call.arena, characters);
  });
  return MakeArray(kText, values, call.arena);
}

double GetThreshold(const FunctionCall& call) {
  return ParseFloat(kFloat8, *call.context.FindSetting(kThresholdSetting));
}

float ShowThreshold(const FunctionCall& call) { return static_cast<float>(GetThreshold(call)); }

float SetThreshold(const FunctionCall& call, double threshold) {
  call.context.SetSetting(kThresholdSetting, fmt::format("{}", static_cast<float>(threshold)),
                          /*is_local=*/false);
  return ShowThreshold(call);
}

constexpr Function kFunctions[] = {
    Define<ComputeSimilarity>("similarity", {kText, kText}, kFloat4),
    Define<ListTrigrams>("show_trgm", {kText}, kTextArray),
    Define<ShowThreshold>("show_limit", {}, kFloat4).Stable(),
    Define<SetThreshold>("set_limit", {kFloat4}, kFloat4).Volatile(),
};

constexpr Function kOperators[] = {
    Define("%", {kText, kText}, kBool,
           [](const FunctionCall& call, Text left, Text right) {
             return ComputeSimilarity(left, right) >= GetThreshold(call);
           })
        .Stable(),
    Define("<->", {kText, kText}, kFloat4,
           [](Text left, Text right) { return 1 - ComputeSimilarity(left, right); }),
};

}  // namespace

std::span<const Function> GetTrigramFunctions() { return kFunctions; }
std::span<const Function> GetTrigramOperators() { return kOperators; }

}  // namespace tusker::sql
