// Letter case and character classes of user text: the database's lc_ctype. Keywords use text.h instead.
#pragma once

#include <cstdint>
#include <string_view>

#include "sql/types/text.h"

namespace tusker::sql {

// Indexes on lower() and the like depend on it, so a database keeps the one with which it was created.
enum class CharacterLocale : uint8_t { kAscii, kUnicode };

// For the process, which serves one database. Set when the catalog is loaded. The default is kUnicode.
void SetCharacterLocale(CharacterLocale locale);
CharacterLocale GetCharacterLocale();
// "C" or "C.UTF-8".
std::string_view GetCharacterLocaleName();

enum class CharacterClass : uint8_t {
  kAlnum,
  kAlpha,
  kAscii,
  kBlank,
  kCntrl,
  kDigit,
  kGraph,
  kLower,
  kPrint,
  kPunct,
  kSpace,
  kUpper,
  kXdigit,
  kWord
};
// Indexed by CharacterClass.
inline constexpr std::string_view kCharacterClassNames[] = {"alnum", "alpha", "ascii",  "blank", "cntrl",
                                                            "digit", "graph", "lower",  "print", "punct",
                                                            "space", "upper", "xdigit", "word"};

// `collation_locale` is kAscii under COLLATE "C". Otherwise the database's locale applies.
bool IsInCharacterClass(uint32_t code_point, CharacterClass character_class,
                        CharacterLocale collation_locale = CharacterLocale::kUnicode);
uint32_t ToLowerCodePoint(uint32_t code_point, CharacterLocale collation_locale = CharacterLocale::kUnicode);
uint32_t ToUpperCodePoint(uint32_t code_point, CharacterLocale collation_locale = CharacterLocale::kUnicode);

// Removes the first character of `text`, which is not empty, and returns it in lower case.
inline uint32_t ConsumeLowerCodePoint(std::string_view& text) {
  if ((text[0] & 0x80) != 0) return ToLowerCodePoint(ConsumeCodePoint(text));
  const char byte = ToLower(text[0]);
  text.remove_prefix(1);
  return byte;
}

}  // namespace tusker::sql
