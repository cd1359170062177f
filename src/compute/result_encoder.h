// Writes a session's results as PostgreSQL protocol messages.
#pragma once

#include <cstdint>
#include <string>

#include "sql/session/session_client.h"

namespace tusker::compute {

class ResultEncoder : public sql::SessionClient {
 public:
  void SendRowDescription(const sql::ResultShape& shape) final;
  bool SendRow(const sql::ResultShape& shape, const sql::Value* row, sql::TypeContext& context) final;
  void SendCommandComplete(std::string_view tag, std::optional<uint64_t> row_count) final;
  void SendEmptyQueryResponse() final { SendEmptyMessage('I'); }
  void SendPortalSuspended() final { SendEmptyMessage('s'); }
  void SendNotice(std::string_view severity, const Error& notice) final;
  void SendParameterStatus(std::string_view name, std::string_view value) final;
  void SendNotification(uint32_t sender_id, std::string_view channel, std::string_view payload) final;
  void SendCopyInResponse(bool is_binary, int column_count) final {
    SendCopyResponse('G', is_binary, column_count);
  }
  void SendCopyOutResponse(bool is_binary, int column_count) final {
    SendCopyResponse('H', is_binary, column_count);
  }
  bool SendCopyData(std::string_view data) final;
  void SendCopyDone() final { SendEmptyMessage('c'); }

  size_t GetOutputMark() final { return output_->size(); }
  void DiscardOutput(size_t mark) override { output_->resize(mark); }
  std::optional<uint64_t> HashRows(size_t mark, uint64_t hash) final;
  bool IsOutputFull() final { return output_->size() >= kOutputLimitBytes; }

 protected:
  // A statement pauses at this much output. Below it, a statement can still be rerun.
  static constexpr size_t kOutputLimitBytes = 64 << 10;

  ~ResultEncoder() = default;

  // Called before a value of `size_bytes`, more than kOutputLimitBytes, is written. May park and throw.
  virtual void ReserveLargeOutput(size_t /*size_bytes*/) {}

  void SendEmptyMessage(char type);

  std::string* output_ = nullptr;  // Set while the session runs.

 private:
  void SendCopyResponse(char type, bool is_binary, int column_count);
  void AppendFormattedValue(sql::Oid type, bool is_binary, sql::Value value, sql::TypeContext& context);
};

}  // namespace tusker::compute
