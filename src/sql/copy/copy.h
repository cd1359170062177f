// COPY FROM STDIN and COPY TO STDOUT, in the text, CSV and binary formats. The constructors resolve and lock
// the table. The context and the statement must outlive the object, which holds no latch or fiber between
// calls. Every method may park and throw.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace tusker::sql {

struct BoundStatement;

namespace ast {
struct CopyStatement;
}  // namespace ast

struct ExecutionContext;

class CopyIn {
 public:
  CopyIn(ExecutionContext& context, const ast::CopyStatement& statement);
  ~CopyIn();

  // For CopyInResponse.
  bool IsBinary() const;
  int GetColumnCount() const;

  // The payload of one CopyData message, which may end anywhere.
  void Write(std::string_view data);
  // At CopyDone. Returns the number of rows.
  int64_t Finish();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

class CopyOut {
 public:
  CopyOut(ExecutionContext& context, const ast::CopyStatement& statement);
  ~CopyOut();

  // For CopyOutResponse.
  bool IsBinary() const;
  int GetColumnCount() const;

  // Appends the payload of the next CopyData message to `output`. Returns false at the end.
  bool ReadMessage(std::string& output);
  // Reads the remaining rows into a temporary file, as far as the disk has room. ReadMessage continues from
  // there. May be repeated.
  void SpillRemainingMessages();
  // Null if it copies a table.
  const BoundStatement* FindQuery() const;
  int64_t GetRowCount() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tusker::sql
