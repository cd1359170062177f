// Finds out whether SQL text would leave a transaction block open. Unlike sql::Lexer, it takes the text in
// parts and keeps none of it, since a message that is refused for lack of memory is never stored.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "sql/parser/ast_statement.h"

namespace tusker::compute {

// ROLLBACK TO and AND CHAIN have none: a block is open after them if one was open before.
enum class BlockEffect : uint8_t { kNone, kOpens, kCloses };

class BlockScanner {
 public:
  // A zero byte ends the text, and is the last byte to pass.
  void Scan(std::string_view text);
  // Of the last complete statement that has one.
  BlockEffect GetEffect() const { return effect_; }
  // Of the last BEGIN.
  sql::ast::TransactionModes GetModes() const { return modes_; }
  bool IsInOrdinaryStatement() const { return is_in_statement_ && statement_effect_ == BlockEffect::kNone; }

 private:
  enum class State : uint8_t {
    kBetweenTokens,
    kWord,
    kAfterHyphen,
    kAfterSlash,
    kLineComment,
    kBlockComment,
    kString,
    kQuotedIdentifier,
    kEscapeString,
    kAfterBackslash,
    kAfterEscapeString,  // Another quote continues it, also after white space.
    kDollarTag,
    kDollarString,
  };

  // Returns false if `character` has only ended a token, and must be passed again.
  bool Consume(char character);
  void ConsumeBetweenTokens(char character);
  void ConsumeInBlockComment(char character);
  void ConsumeInDollarString(char character);
  void EndWord();
  void ReadMode(std::string_view word);

  uint64_t opening_tag_hash_ = 0;
  uint64_t tag_hash_ = 0;  // Of the bytes since the last dollar sign.
  uint32_t comment_depth_ = 0;
  // In lower case, padded with zero bytes, and truncated beyond the longest keyword.
  std::array<char, 13> word_{};
  std::array<char, 13> previous_word_{};
  uint8_t word_bytes_ = 0;
  char previous_comment_character_ = 0;
  State state_ = State::kBetweenTokens;
  bool is_in_statement_ = false;
  bool is_in_routine_body_ = false;  // After BEGIN ATOMIC, whose END is no COMMIT.
  BlockEffect statement_effect_ = BlockEffect::kNone;
  BlockEffect effect_ = BlockEffect::kNone;
  sql::ast::TransactionModes modes_;
};

}  // namespace tusker::compute
