#include "sql/types/character_locale.h"

#include <atomic>
#include <clocale>
#include <cwctype>

#include "common/check.h"
#include "common/error.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr char kUnicodeLocaleName[] = "C.UTF-8";

std::atomic<CharacterLocale> current_locale = CharacterLocale::kUnicode;

// The C library has the tables that PostgreSQL uses too. They are mapped at the first character outside
// ASCII.
locale_t GetLibraryLocale(uint32_t code_point, CharacterLocale collation_locale) {
  if (code_point < 0x80 || collation_locale == CharacterLocale::kAscii ||
      GetCharacterLocale() == CharacterLocale::kAscii) {
    static auto* const ascii_locale = newlocale(LC_CTYPE_MASK, "C", nullptr);
    return ascii_locale;
  }
  static auto* const unicode_locale = [] {
    auto* const locale = newlocale(LC_CTYPE_MASK, kUnicodeLocaleName, nullptr);
    if (locale == nullptr)
      ThrowError(sqlstate::kSystemError, "could not load locale \"{}\"", kUnicodeLocaleName);
    return locale;
  }();
  return unicode_locale;
}

}  // namespace

void SetCharacterLocale(CharacterLocale locale) { current_locale = locale; }
CharacterLocale GetCharacterLocale() { return current_locale; }

std::string_view GetCharacterLocaleName() {
  return GetCharacterLocale() == CharacterLocale::kAscii ? "C" : kUnicodeLocaleName;
}

bool IsInCharacterClass(uint32_t code_point, CharacterClass character_class,
                        CharacterLocale collation_locale) {
  auto* const locale = GetLibraryLocale(code_point, collation_locale);
  switch (character_class) {
    using enum CharacterClass;
    case kAlnum:
      return iswalnum_l(code_point, locale) != 0;
    case kAlpha:
      return iswalpha_l(code_point, locale) != 0;
    case kAscii:
      return code_point < 0x80;
    case kBlank:
      return code_point == ' ' || code_point == '\t';
    case kCntrl:
      return code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
    case kDigit:
      return iswdigit_l(code_point, locale) != 0;
    case kGraph:
      return iswgraph_l(code_point, locale) != 0;
    case kLower:
      return iswlower_l(code_point, locale) != 0;
    case kPrint:
      return iswprint_l(code_point, locale) != 0;
    case kPunct:
      return iswpunct_l(code_point, locale) != 0;
    case kSpace:
      return iswspace_l(code_point, locale) != 0;
    case kUpper:
      return iswupper_l(code_point, locale) != 0;
    case kXdigit:
      return iswxdigit_l(code_point, locale) != 0;
    case kWord:
      return code_point == '_' || iswalnum_l(code_point, locale) != 0;
  }
  TUSKER_UNREACHABLE();
}

uint32_t ToLowerCodePoint(uint32_t code_point, CharacterLocale collation_locale) {
  return code_point < 0x80 ? ToLower(static_cast<char>(code_point))
                           : towlower_l(code_point, GetLibraryLocale(code_point, collation_locale));
}

uint32_t ToUpperCodePoint(uint32_t code_point, CharacterLocale collation_locale) {
  return code_point < 0x80 ? ToUpper(static_cast<char>(code_point))
                           : towupper_l(code_point, GetLibraryLocale(code_point, collation_locale));
}

}  // namespace tusker::sql
