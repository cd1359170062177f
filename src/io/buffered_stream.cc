#include "io/buffered_stream.h"

namespace tusker::io {

void BufferedStream::SetHandler(StreamHandler* handler) {
  handler_ = handler;
  UpdateReading();
  ScheduleDelivery();
}

void BufferedStream::SetReading(bool is_reading) {
  if (std::exchange(is_reading_, is_reading) == is_reading) return;
  UpdateReading();
  if (is_reading) ScheduleDelivery();
}

bool BufferedStream::DeliverInput(std::string_view fresh_input) {
  if (!IsReading()) {
    input_.append(fresh_input);
    return true;
  }
  // Moved to a local, so that it outlives a handler that destroys the stream.
  std::string buffer = std::exchange(input_, {});
  if (!buffer.empty()) buffer.append(fresh_input);
  const std::string_view input = buffer.empty() ? fresh_input : buffer;
  if (input.empty()) return true;

  const std::shared_ptr<bool> is_attached = is_attached_;
  const size_t consumed_bytes = handler_->OnData(input);
  if (!*is_attached) return false;
  if (consumed_bytes == 0 && !buffer.empty()) {
    input_ = std::move(buffer);
  } else if (consumed_bytes < input.size()) {
    input_ = input.substr(consumed_bytes);
  }
  return true;
}

void BufferedStream::DeliverDrain() {
  if (handler_ != nullptr) handler_->OnDrain();
}

void BufferedStream::MarkClosed(absl::Status reason) {
  if (IsClosed()) return;
  close_reason_ = std::move(reason);
  ScheduleDelivery();
}

void BufferedStream::ScheduleDelivery() {
  loop_->Post([this, is_attached = is_attached_] {
    if (!*is_attached || !DeliverInput({})) return;
    if (IsClosed() && handler_ != nullptr)
      std::exchange(handler_, nullptr)->OnClose(absl::Status(close_reason_));
  });
}

void BufferedStream::ScheduleFlush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  loop_->Defer([this, is_attached = is_attached_] {
    if (!*is_attached) return;
    is_flush_scheduled_ = false;
    Flush();
  });
}

void BufferedStream::LeaveLoop() {
  *is_attached_ = false;
  is_attached_ = std::make_shared<bool>(true);
  is_flush_scheduled_ = false;
  loop_ = nullptr;
}

void BufferedStream::EnterLoop(EventLoop& loop) {
  loop_ = &loop;
  ScheduleDelivery();
}

}  // namespace tusker::io
