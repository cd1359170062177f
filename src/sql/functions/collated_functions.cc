#include "sql/functions/collated_functions.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "sql/functions/builtin_tables.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

bool DependsOnLocale(const Function& function) {
  if (function.name == "substring") return function.argument_types[1] == oid::kText;
  return MayDependOnLocale(function.name);
}

struct Variants {
  Variants() {
    for (const std::span<const Function> table : {GetStringFunctions(), GetPatternFunctions()}) {
      for (const Function& function : table) {
        if (!DependsOnLocale(function)) continue;
        originals.push_back(&function);
        copies.push_back(function);
      }
    }
  }

  std::vector<const Function*> originals;
  std::vector<Function> copies;  // Parallel to `originals`.
};

const Variants& GetVariants() {
  static const auto* const variants = new Variants();
  return *variants;
}

}  // namespace

bool MayDependOnLocale(std::string_view function_name) {
  return function_name.starts_with("regexp_") ||
         ContainsWord("lower upper initcap substring ~~* !~~* ~ ~* !~ !~*", function_name);
}

const Function* FindAsciiVariant(const Function& function) {
  const Variants& variants = GetVariants();
  const auto original = std::ranges::find(variants.originals, &function);
  return original == variants.originals.end() ? nullptr
                                              : &variants.copies[original - variants.originals.begin()];
}

CharacterLocale GetCollationLocale(const FunctionCall& call) {
  const std::vector<Function>& copies = GetVariants().copies;
  const bool is_variant =
      std::less_equal()(&copies.front(), call.function) && std::less_equal()(call.function, &copies.back());
  return is_variant ? CharacterLocale::kAscii : CharacterLocale::kUnicode;
}

}  // namespace tusker::sql
