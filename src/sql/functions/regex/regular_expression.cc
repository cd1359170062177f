#include "sql/functions/regex/regular_expression.h"

#include "sql/functions/regex/matcher.h"
#include "sql/functions/regex/program.h"

namespace tusker::sql {
namespace {

// The cache is charged to no statement, so it is small. It always keeps the last program.
constexpr size_t kMaxCachedProgramCount = 16;
constexpr size_t kMaxCachedBytes = 512 << 10;

// The most recently used is last.
thread_local std::vector<std::unique_ptr<regex::Program>> cached_programs;
thread_local size_t cached_bytes = 0;

}  // namespace

RegularExpression::RegularExpression(std::string_view pattern, std::string_view flags,
                                     CharacterLocale locale) {
  for (auto entry = cached_programs.end(); entry != cached_programs.begin();) {
    if (--entry; (*entry)->text != pattern || (*entry)->flags != flags || (*entry)->pattern.locale != locale)
      continue;
    program_ = std::move(*entry);
    cached_programs.erase(entry);
    cached_bytes -= program_->GetSizeBytes();
    return;
  }
  program_ = std::make_unique<regex::Program>(pattern, flags, locale);
}

RegularExpression::~RegularExpression() {
  cached_bytes += program_->GetSizeBytes();
  while (!cached_programs.empty() &&
         (cached_bytes > kMaxCachedBytes || cached_programs.size() == kMaxCachedProgramCount)) {
    cached_bytes -= cached_programs.front()->GetSizeBytes();
    cached_programs.erase(cached_programs.begin());
  }
  cached_programs.push_back(std::move(program_));
}

bool RegularExpression::Matches(std::string_view text) const {
  if (std::vector<std::string_view> groups; program_->pattern.has_back_reference)
    return Search(text, 0, groups);
  const regex::Fragment fragment = program_->root->fragment;
  if (!program_->is_anchored) return program_->automaton.LocateMatch(fragment, text, 0).has_value();
  return program_->automaton.Scan(fragment, regex::Direction::kForward, text, 0, text.size(),
                                  [](size_t) { return true; });
}

bool RegularExpression::Search(std::string_view text, size_t start,
                               std::vector<std::string_view>& groups) const {
  return regex::FindMatch(*program_, text, start, groups);
}

}  // namespace tusker::sql
