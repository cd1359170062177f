#include "compute/block_scanner.h"

#include <absl/strings/ascii.h>

#include <utility>

#include "common/checksum.h"

namespace tusker::compute {
namespace {

bool IsLetter(char character) {
  return absl::ascii_isalpha(character) || character == '_' || !absl::ascii_isascii(character);
}

uint64_t ExtendHash(uint64_t hash, char character) {
  return HashInteger(hash + static_cast<uint8_t>(character));
}

}  // namespace

void BlockScanner::Scan(std::string_view text) {
  for (const char character : text) {
    if (Consume(character)) continue;
    state_ = State::kBetweenTokens;
    ConsumeBetweenTokens(character);
  }
}

bool BlockScanner::Consume(char character) {
  const auto enter_at = [&](char expected, State next_state) {
    if (character == expected) state_ = next_state;
    return character == expected;
  };
  switch (state_) {
    case State::kBetweenTokens:
      return false;
    case State::kWord:
      if (IsLetter(character) || absl::ascii_isdigit(character) || character == '$') {
        if (word_bytes_ < word_.size() - 1) word_[word_bytes_++] = absl::ascii_tolower(character);
        return true;
      }
      EndWord();
      return std::string_view(previous_word_.data()) == "e" && enter_at('\'', State::kEscapeString);
    case State::kAfterHyphen:
      return enter_at('-', State::kLineComment);
    case State::kAfterSlash:
      comment_depth_ = 1;
      return enter_at('*', State::kBlockComment);
    case State::kLineComment:
      return character != '\n' && character != '\r' && character != '\0';
    case State::kBlockComment:
      ConsumeInBlockComment(character);
      break;
    case State::kString:
      enter_at('\'', State::kBetweenTokens);
      break;
    case State::kQuotedIdentifier:
      enter_at('"', State::kBetweenTokens);
      break;
    case State::kEscapeString:
      enter_at('\\', State::kAfterBackslash);
      enter_at('\'', State::kAfterEscapeString);
      break;
    case State::kAfterBackslash:
      state_ = State::kEscapeString;
      break;
    case State::kAfterEscapeString:
      return absl::ascii_isspace(character) || enter_at('\'', State::kEscapeString);
    case State::kDollarTag:
      if (enter_at('$', State::kDollarString)) break;
      if (!IsLetter(character) && (opening_tag_hash_ == 0 || !absl::ascii_isdigit(character))) return false;
      opening_tag_hash_ = ExtendHash(opening_tag_hash_, character);
      break;
    case State::kDollarString:
      ConsumeInDollarString(character);
      break;
  }
  return true;
}

void BlockScanner::ConsumeBetweenTokens(char character) {
  if (IsLetter(character)) {
    state_ = State::kWord;
    word_ = {absl::ascii_tolower(character)};
    word_bytes_ = 1;
  } else if (character == ';' || character == '\0') {
    if (std::exchange(is_in_statement_, false) && statement_effect_ != BlockEffect::kNone)
      effect_ = statement_effect_;
  } else if (character == '-' || character == '/') {
    state_ = character == '-' ? State::kAfterHyphen : State::kAfterSlash;
  } else if (character == '\'' || character == '"') {
    state_ = character == '"' ? State::kQuotedIdentifier : State::kString;
  } else if (character == '$') {
    state_ = State::kDollarTag;
    opening_tag_hash_ = 0;
    tag_hash_ = 1;  // Equals no tag's before the first dollar sign of the string.
  }
}

void BlockScanner::ConsumeInBlockComment(char character) {
  const char previous = std::exchange(previous_comment_character_, character);
  const bool opens = previous == '/' && character == '*';
  if (!opens && (previous != '*' || character != '/')) return;
  previous_comment_character_ = 0;
  comment_depth_ += opens ? 1 : -1;
  if (comment_depth_ == 0) state_ = State::kBetweenTokens;
}

void BlockScanner::ConsumeInDollarString(char character) {
  if (character == '$' && tag_hash_ == opening_tag_hash_) state_ = State::kBetweenTokens;
  tag_hash_ = character == '$' ? 0 : ExtendHash(tag_hash_, character);
}

void BlockScanner::EndWord() {
  const std::string_view word = word_.data();
  const std::string_view previous_word = previous_word_.data();
  if (!std::exchange(is_in_statement_, true)) {
    const bool closes = word == "commit" || word == "rollback" || word == "abort" ||
                        (word == "end" && !std::exchange(is_in_routine_body_, false));
    statement_effect_ = closes ? BlockEffect::kCloses : BlockEffect::kNone;
    if (word == "begin" || word == "start") {
      statement_effect_ = BlockEffect::kOpens;
      modes_ = {};
    }
  } else if (statement_effect_ == BlockEffect::kOpens) {
    ReadMode(word);
  } else if (word == "to" || (previous_word == "and" && word == "chain")) {
    statement_effect_ = BlockEffect::kNone;
  } else if (previous_word == "begin" && word == "atomic") {
    is_in_routine_body_ = true;
    is_in_statement_ = false;
  }
  previous_word_ = word_;
}

void BlockScanner::ReadMode(std::string_view word) {
  using enum sql::ast::IsolationLevel;
  using sql::ast::Choice;
  if (word == "only" || word == "write") modes_.read_only = word == "only" ? Choice::kYes : Choice::kNo;
  if (word == "deferrable")
    modes_.deferrable = std::string_view(previous_word_.data()) == "not" ? Choice::kNo : Choice::kYes;
  if (word == "uncommitted") modes_.isolation = kReadUncommitted;
  if (word == "committed") modes_.isolation = kReadCommitted;
  if (word == "repeatable") modes_.isolation = kRepeatableRead;
  if (word == "serializable") modes_.isolation = kSerializable;
}

}  // namespace tusker::compute
