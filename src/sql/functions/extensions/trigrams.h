// A trigram is three code points of a lower-case word that has two spaces before it and one after it.
// Inverted indexes store them, so they are a disk format.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/functions/function_context.h"
#include "sql/types/character_locale.h"
#include "sql/types/interruption.h"
#include "sql/types/text.h"

namespace tusker::sql {

class TrigramScanner {
 public:
  static constexpr int kCodePointBits = 21;

  // Returns the trigram that the text's next character completes. A space stands for the end of the text.
  std::optional<uint64_t> AddCharacter(uint32_t code_point) {
    const bool is_in_word = IsInCharacterClass(code_point, CharacterClass::kAlnum);
    if (!is_in_word && previous_ == kWordStart) return std::nullopt;
    const uint64_t trigram = previous_ << kCodePointBits | (is_in_word ? ToLowerCodePoint(code_point) : ' ');
    previous_ = is_in_word ? trigram & kPairMask : kWordStart;
    return trigram > kPairMask ? std::optional(trigram) : std::nullopt;
  }
  // For a wildcard of a pattern.
  void SkipUnknownText() { previous_ = 0; }

 private:
  static constexpr uint64_t kWordStart = uint64_t{' '} << kCodePointBits | ' ';
  static constexpr uint64_t kPairMask = (uint64_t{1} << 2 * kCodePointBits) - 1;

  uint64_t previous_ = kWordStart;  // Two code points, of which an unknown one is zero.
};

template <typename Visitor>
void VisitTrigrams(std::string_view text, Visitor visit) {
  TrigramScanner scanner;
  for (InterruptionCounter interruption; !text.empty(); interruption.AddSteps()) {
    if (const std::optional<uint64_t> trigram = scanner.AddCharacter(ConsumeCodePoint(text))) visit(*trigram);
  }
  if (const std::optional<uint64_t> trigram = scanner.AddCharacter(' ')) visit(*trigram);
}

// In UTF-8.
void AppendTrigram(uint64_t trigram, std::string& output);
// The setting for the operator %, or for <%.
double GetSimilarityThreshold(FunctionContext& context, bool is_for_words);

}  // namespace tusker::sql
