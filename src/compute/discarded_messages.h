// Follows the messages of a request that the server has failed, and decides whether they would have left a
// transaction block open. If so, the request must leave a failed block, or the later ones would autocommit.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "compute/block_scanner.h"
#include "sql/session/session.h"

namespace tusker::compute {

// Its size does not depend on the input, which may be malformed.
class DiscardedMessages {
 public:
  // Call it before Session::HandleError, which closes the portals.
  // `follows_crash`: a block that they leave stands for a transaction that a crash has lost.
  DiscardedMessages(sql::Session& session, bool follows_crash);

  // `message` has at least its header. Pass the rest to ContinueMessage as it arrives.
  void AddMessage(std::string_view message);
  void ContinueMessage(std::string_view bytes);
  // The statements of a query string that have not completed.
  void AddStatements(std::string_view text);

  // At the request's end: fails a block if one would be open now.
  void OpenFailedBlock() const;
  bool BeginsOrEndsBlock() const { return executed_.effect != BlockEffect::kNone; }

  // With the messages from the failed one on, these two continue the request on another compute.
  sql::FailedRequestImage Capture() const;
  void Restore(const sql::FailedRequestImage& image);
  // False if that is not enough, because a BEGIN had been bound before the failure.
  bool CanBeCaptured() const { return !has_earlier_begin_portal_; }

 private:
  // The string of the current message that is being read.
  enum class Field : uint8_t {
    kNone,
    kQueryText,
    kParsedName,
    kParsedText,
    kBoundPortal,
    kBoundStatement,
    kExecutedPortal,
  };
  struct Control {
    BlockEffect effect = BlockEffect::kNone;
    sql::ast::TransactionModes modes;
  };

  // For a complete Parse message, after its fields have been read.
  void KeepParse(std::string_view message);
  void BeginField(Field field);
  void ReadField(std::string_view bytes);
  // Returns the next field.
  Field EndField();
  Control FinishScan();
  Control ClassifyStatement(std::string_view text);
  Control FindStatement(std::string_view name);
  void BindPortal(bool is_named, Control control);

  sql::Session& session_;
  std::string name_;
  BlockScanner scanner_;
  Field field_ = Field::kNone;
  bool is_portal_named_ = false;
  bool has_parsed_begin_ = false;  // In the last Parse message.
  bool has_earlier_begin_portal_ = false;
  const bool follows_crash_;
  std::optional<Control> unnamed_statement_;  // Set if its Parse was discarded.
  Control unnamed_portal_;
  Control named_portals_;  // Once one of them is a BEGIN, all count as that.
  Control executed_;       // The last one with an effect.
};

}  // namespace tusker::compute
