#include "sql/table/inverted_terms.h"

#include <algorithm>
#include <cmath>

#include "common/check.h"
#include "common/checksum.h"
#include "common/units.h"
#include "io/fiber.h"
#include "sql/functions/extensions/trigrams.h"
#include "sql/functions/regex/syntax.h"
#include "sql/types/array.h"
#include "sql/types/interruption.h"
#include "sql/types/jsonb.h"
#include "sql/types/key.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

using TermVisitor = absl::FunctionRef<void(std::string)>;

constexpr size_t kMaxTermBytes = 48;
constexpr int64_t kQueryBytesPerTerm = 2 * (sizeof(TermQuery) + kMaxTermBytes);
constexpr int64_t kMaxQueryBytes = 4 * kMiB;
constexpr size_t kMaxPatternBytes = 1024;
constexpr uint64_t kTopLevelKeySeed = 1;

std::string MakeHashTerm(TermSource source, std::string_view bytes, uint64_t seed = 0) {
  std::string term(1, source.position);
  Append<uint64_t>(term, HashBytes(bytes, seed));
  return term;
}

std::string MakeScalarTerm(TermSource source, Value value) {
  std::string term(1, source.position);
  AppendKey(source.representation, value, {}, term);
  return term.substr(0, kMaxTermBytes);
}

std::string MakeTrigramTerm(TermSource source, uint64_t trigram) {
  std::string term(1, source.position);
  AppendTrigram(trigram, term);
  return term;
}

void VisitPathTerms(TermSource source, JsonbView value, uint64_t path_hash, TermVisitor visit) {
  if (value.GetKind() == JsonKind::kNumber) {
    std::string key(1, static_cast<char>(JsonKind::kNumber));
    AppendKey(Representation::kNumeric, value.GetNumber(), {}, key);
    return visit(MakeHashTerm(source, key, path_hash));
  }
  if (!value.IsContainer()) return visit(MakeHashTerm(source, value.GetValue().GetBytes(), path_hash));
  io::CheckStackDepth();
  const bool is_object = value.GetKind() == JsonKind::kObject;
  for (size_t index = 0; index < value.GetSize(); ++index)
    VisitPathTerms(source, value.GetChild(index),
                   is_object ? HashBytes(value.GetKey(index), path_hash) : path_hash, visit);
}

void VisitTopLevelKeys(TermSource source, JsonbView value, TermVisitor visit) {
  const auto visit_string = [&](JsonbView each) {
    if (each.GetKind() == JsonKind::kString) visit(MakeHashTerm(source, each.GetString(), kTopLevelKeySeed));
  };
  if (!value.IsContainer()) return visit_string(value);
  for (size_t index = 0; index < value.GetSize(); ++index) {
    value.GetKind() == JsonKind::kObject ? visit(MakeHashTerm(source, value.GetKey(index), kTopLevelKeySeed))
                                         : visit_string(value.GetChild(index));
  }
}

// May repeat a term, and leaves out that of an empty array.
void VisitTerms(TermSource source, Value value, TermVisitor visitor) {
  InterruptionCounter interruption;
  const auto visit = [&](std::string term) {
    interruption.AddSteps();
    visitor(std::move(term));
  };
  switch (source.kind) {
    case TermKind::kScalar:
      return visit(MakeScalarTerm(source, value));
    case TermKind::kArray: {
      const ArrayView array(value);
      std::string key;
      for (size_t index = 0; index < array.GetElementCount(); ++index, key.clear()) {
        if (array.GetElement(index).IsNull()) continue;
        AppendKey(array.GetElementRepresentation(), array.GetElement(index), {}, key);
        visit(MakeHashTerm(source, key));
      }
      return;
    }
    case TermKind::kJsonb:
      VisitTopLevelKeys(source, JsonbView(value), visit);
      [[fallthrough]];
    case TermKind::kJsonbPath:
      return VisitPathTerms(source, JsonbView(value), 0, visit);
    case TermKind::kTrigram:
      return VisitTrigrams(value.GetBytes(),
                           [&](uint64_t trigram) { visit(MakeTrigramTerm(source, trigram)); });
  }
}

// The lower-case letter or other character that all members of `set` have in common.
std::optional<uint32_t> FindSingleCharacter(const regex::CharacterSet& set) {
  if (set.is_negated || set.classes != 0 || set.complemented_classes != 0 || set.ranges.empty())
    return std::nullopt;
  const uint32_t character = ToLowerCodePoint(set.ranges[0].first);
  for (const auto& [first, last] : set.ranges) {
    if (last - first > 1 || ToLowerCodePoint(first) != character || ToLowerCodePoint(last) != character)
      return std::nullopt;
  }
  return character;
}

class QueryBuilder {
 public:
  QueryBuilder(TermSource source, memory::Reservation& reservation)
      : source_(source), reservation_(reservation) {}

  TermQuery BuildComparison(Comparison comparison, bool is_commuted, Value operand) {
    TermQuery query = MakeTerm(MakeScalarTerm(source_, operand));
    if (comparison == Comparison::kEqual || query.MatchesAll()) return query;
    query.kind = TermQuery::Kind::kRange;
    if ((comparison == Comparison::kLess || comparison == Comparison::kLessOrEqual) != is_commuted) {
      query.lower.resize(1);
    } else {
      query.upper.assign(1, static_cast<char>(source_.position + 1));
    }
    return query;
  }

  TermQuery BuildArraySearch(std::string_view name, Value operand) {
    std::vector<TermQuery> terms = ListTerms(source_, operand);
    if (name == "<@" || (name == "=" && ArrayView(operand).GetElementCount() == 0))
      AddTerm(MakeHashTerm(source_, ""), terms);
    return name == "<@" || name == "&&" ? TermQuery::MakeOr(std::move(terms))
                                        : TermQuery::MakeAnd(std::move(terms));
  }

  TermQuery BuildJsonbSearch(std::string_view name, Value operand) {
    if (name == "?") return MakeTerm(MakeHashTerm(source_, operand.GetBytes(), kTopLevelKeySeed));
    std::vector<TermQuery> terms;
    if (name == "@>") {
      terms = ListTerms({.kind = TermKind::kJsonbPath, .position = source_.position}, operand);
      if (terms.empty() && source_.kind == TermKind::kJsonb)
        VisitTopLevelKeys(source_, JsonbView(operand),
                          [&](std::string term) { AddTerm(std::move(term), terms); });
    } else {
      const ArrayView keys(operand);
      for (size_t index = 0; index < keys.GetElementCount(); ++index) {
        if (const Value key = keys.GetElement(index); !key.IsNull())
          AddTerm(MakeHashTerm(source_, key.GetBytes(), kTopLevelKeySeed), terms);
      }
    }
    return name == "?|" ? TermQuery::MakeOr(std::move(terms)) : TermQuery::MakeAnd(std::move(terms));
  }

  // Both kinds of similarity divide the number of shared trigrams by at least that of the operand's.
  TermQuery BuildSimilaritySearch(Value operand, double threshold) {
    constexpr double kRoundingMargin = 1e-6;
    if (threshold <= 0 || operand.GetBytes().size() > kMaxPatternBytes) return {};
    std::vector<uint64_t> trigrams;
    VisitTrigrams(operand.GetBytes(), [&](uint64_t trigram) {
      if (std::ranges::count(trigrams, trigram) == 0) trigrams.push_back(trigram);
    });
    std::vector<TermQuery> terms;
    for (const uint64_t trigram : trigrams) AddTerm(MakeTrigramTerm(source_, trigram), terms);
    if (!terms.empty() && terms.back().MatchesAll()) return {};
    const double min_count = std::ceil((threshold - kRoundingMargin) * static_cast<double>(terms.size()));
    return TermQuery::MakeThreshold(std::move(terms), std::max<int64_t>(static_cast<int64_t>(min_count), 1));
  }

  TermQuery BuildLikeSearch(std::string_view pattern) {
    if (pattern.size() > kMaxPatternBytes) return {};
    std::vector<TermQuery> terms;
    TrigramScanner scanner;
    while (!pattern.empty()) {
      const uint32_t character = ConsumeCodePoint(pattern);
      if (character == '\\' && pattern.empty()) return {};  // The filter reports it.
      if (character == '%' || character == '_') {
        scanner.SkipUnknownText();
      } else {
        ScanCharacter(character == '\\' ? ConsumeCodePoint(pattern) : character, scanner, terms);
      }
    }
    ScanCharacter(' ', scanner, terms);
    return TermQuery::MakeAnd(std::move(terms));
  }

  TermQuery BuildRegexSearch(std::string_view text) {
    if (text.size() > kMaxPatternBytes) return {};
    const regex::Pattern pattern = regex::ParsePattern(text, "", CharacterLocale::kUnicode);
    return BuildRegexNode(pattern, *pattern.root);
  }

 private:
  TermQuery MakeTerm(std::string term) {
    if (reservation_.GetBytes() >= kMaxQueryBytes) return {};
    reservation_.Grow(kQueryBytesPerTerm);
    std::string upper = transaction::GetPrefixUpperBound(term);
    return {.kind = TermQuery::Kind::kTerm, .lower = std::move(term), .upper = std::move(upper)};
  }

  // One query that matches all rows stands for all terms past kMaxQueryBytes.
  void AddTerm(std::string term, std::vector<TermQuery>& terms) {
    TermQuery query = MakeTerm(std::move(term));
    if (!query.MatchesAll() || terms.empty() || !terms.back().MatchesAll()) terms.push_back(std::move(query));
  }

  std::vector<TermQuery> ListTerms(TermSource source, Value value) {
    std::vector<TermQuery> terms;
    VisitTerms(source, value, [&](std::string term) { AddTerm(std::move(term), terms); });
    return terms;
  }

  void ScanCharacter(uint32_t character, TrigramScanner& scanner, std::vector<TermQuery>& terms) {
    if (const std::optional<uint64_t> trigram = scanner.AddCharacter(character))
      AddTerm(MakeTrigramTerm(source_, *trigram), terms);
  }

  TermQuery BuildRegexNode(const regex::Pattern& pattern, const regex::Node& node) {
    std::vector<TermQuery> terms;
    TrigramScanner scanner;
    scanner.SkipUnknownText();
    ScanRegexNode(pattern, node, scanner, terms);
    return TermQuery::MakeAnd(std::move(terms));
  }

  // Appends conditions that every text with a match of `node` satisfies.
  void ScanRegexNode(const regex::Pattern& pattern, const regex::Node& node, TrigramScanner& scanner,
                     std::vector<TermQuery>& terms) {
    using Kind = regex::Node::Kind;
    io::CheckStackDepth();
    if (node.kind == Kind::kSequence || node.kind == Kind::kCapture) {
      for (const regex::Node* child : node.children) ScanRegexNode(pattern, *child, scanner, terms);
      return;
    }
    if (node.kind == Kind::kAnchor && static_cast<regex::Anchor>(node.operand) <= regex::Anchor::kLineEnd)
      return ScanCharacter(' ', scanner, terms);
    if (node.kind == Kind::kSet) {
      // Without case, a letter also matches its capital, which for a final sigma has another lower case.
      const std::optional<uint32_t> character = FindSingleCharacter(pattern.sets[node.operand]);
      if (character && ToLowerCodePoint(ToUpperCodePoint(*character)) == *character)
        return ScanCharacter(*character, scanner, terms);
    } else if (node.kind == Kind::kAlternation || (node.kind == Kind::kRepetition && node.min_count > 0)) {
      std::vector<TermQuery> arms;
      for (const regex::Node* child : node.children) arms.push_back(BuildRegexNode(pattern, *child));
      terms.push_back(TermQuery::MakeOr(std::move(arms)));
    }
    scanner.SkipUnknownText();
  }

  const TermSource source_;
  memory::Reservation& reservation_;
};

}  // namespace

TermSource TermSource::ForKey(const Index& index, size_t position) {
  const IndexKey& key = index.keys[position];
  TermSource source{TermKind::kScalar, GetRepresentation(key.type_oid), static_cast<char>(position)};
  if (key.operator_class.ends_with("_trgm_ops")) {
    source.kind = TermKind::kTrigram;
  } else if (key.type_oid == oid::kJsonb) {
    source.kind = key.operator_class == "jsonb_path_ops" ? TermKind::kJsonbPath : TermKind::kJsonb;
  } else if (IsArrayType(key.type_oid)) {
    source.kind = TermKind::kArray;
  }
  return source;
}

void TermSet::AddTerms(TermSource source, Value value) {
  if (value.IsNull()) return;
  if (source.kind == TermKind::kArray && ArrayView(value).GetElementCount() == 0)
    AddTerm(MakeHashTerm(source, ""));
  VisitTerms(source, value, [this](std::string term) { AddTerm(std::move(term)); });
}

void TermSet::AddTerm(std::string term) {
  constexpr size_t kMaxUnchargedCount = 256;
  if (terms_.size() == terms_.capacity() && terms_.size() >= kMaxUnchargedCount) {
    Finish();
    const size_t capacity = std::max(terms_.capacity(), 2 * terms_.size());
    reservation_.Grow(static_cast<int64_t>(capacity * (sizeof(std::string) + kMaxTermBytes)) -
                      reservation_.GetBytes());
    terms_.reserve(capacity);
  }
  terms_.push_back(std::move(term));
}

void TermSet::Finish() {
  std::ranges::sort(terms_);
  terms_.erase(std::unique(terms_.begin(), terms_.end()), terms_.end());
}

TermQuery TermQuery::MakeThreshold(std::vector<TermQuery> children, int64_t min_count) {
  min_count -= static_cast<int64_t>(std::erase_if(children, std::mem_fn(&TermQuery::MatchesAll)));
  std::erase_if(children, std::mem_fn(&TermQuery::MatchesNone));
  if (min_count <= 0) return {};
  if (min_count > std::ssize(children)) return {.min_count = 1};
  if (children.size() == 1) return std::move(children[0]);
  return {.min_count = static_cast<size_t>(min_count), .children = std::move(children)};
}

TermQuery TermQuery::MakeAnd(std::vector<TermQuery> children) {
  const int64_t child_count = std::ssize(children);
  return MakeThreshold(std::move(children), child_count);
}

bool IsSearchOperator(TermKind kind, const Function& function, bool is_commuted) {
  if (function.routine != nullptr) return false;
  const std::string_view name = function.name;
  const bool is_containment = name == (is_commuted ? "<@" : "@>");
  switch (kind) {
    case TermKind::kScalar:
      return function.comparison != Comparison::kNone && function.comparison != Comparison::kNotEqual;
    case TermKind::kArray:
      return name == "@>" || name == "<@" || name == "&&" || name == "=";
    case TermKind::kJsonb:
      return is_containment || (!is_commuted && (name == "?" || name == "?|" || name == "?&"));
    case TermKind::kJsonbPath:
      return is_containment;
    case TermKind::kTrigram:
      return function.argument_types[1] == oid::kText &&
             (name == "%" || name == (is_commuted ? "<%" : "%>") ||
              (!is_commuted && (name == "~~" || name == "~~*" || name == "~" || name == "~*")));
  }
  TUSKER_UNREACHABLE();
}

TermQuery MakeTermQuery(TermSource source, const Function& function, bool is_commuted, Value operand,
                        FunctionContext& context, memory::Reservation& reservation) {
  if (operand.IsNull()) return TermQuery::MakeOr({});
  std::string_view name = function.name;
  if (is_commuted && (name == "@>" || name == "<@")) name = name == "@>" ? "<@" : "@>";
  QueryBuilder builder(source, reservation);
  switch (source.kind) {
    case TermKind::kScalar:
      return builder.BuildComparison(function.comparison, is_commuted, operand);
    case TermKind::kArray:
      return builder.BuildArraySearch(name, operand);
    case TermKind::kJsonb:
    case TermKind::kJsonbPath:
      return builder.BuildJsonbSearch(name, operand);
    case TermKind::kTrigram:
      if (name.starts_with("~~")) return builder.BuildLikeSearch(operand.GetBytes());
      if (name.starts_with('~')) return builder.BuildRegexSearch(operand.GetBytes());
      return builder.BuildSimilaritySearch(operand,
                                           GetSimilarityThreshold(context, /*is_for_words=*/name != "%"));
  }
  TUSKER_UNREACHABLE();
}

}  // namespace tusker::sql
