// What the implementations of Stream share: unconsumed input, and calls that survive the stream's
// destruction.
#pragma once

#include <memory>
#include <string>

#include "io/network.h"

namespace tusker::io {

class BufferedStream : public Stream {
 public:
  explicit BufferedStream(EventLoop& loop) : loop_(&loop) {}
  ~BufferedStream() override { *is_attached_ = false; }

  void SetHandler(StreamHandler* handler) final;
  void SetReading(bool is_reading) final;

 protected:
  // Called when IsReading may have changed.
  virtual void UpdateReading() = 0;

  EventLoop& GetLoop() const { return *loop_; }
  bool IsReading() const { return handler_ != nullptr && is_reading_; }
  bool IsClosed() const { return !close_reason_.ok(); }

  // Offers the unconsumed input and `fresh_input` to the handler. Returns false if that destroyed the stream.
  bool DeliverInput(std::string_view fresh_input);
  // May destroy the stream.
  void DeliverDrain();
  // Reports `reason` to the handler in a later task. Only the first call counts.
  void MarkClosed(absl::Status reason);
  // Calls Flush at the end of this iteration of the loop.
  void ScheduleFlush();

  void LeaveLoop();
  void EnterLoop(EventLoop& loop);

 private:
  void ScheduleDelivery();

  EventLoop* loop_;
  // Shared with the tasks on the current loop, which must do nothing once it is false.
  std::shared_ptr<bool> is_attached_ = std::make_shared<bool>(true);
  StreamHandler* handler_ = nullptr;
  std::string input_;
  absl::Status close_reason_;
  bool is_reading_ = true;
  bool is_flush_scheduled_ = false;
};

}  // namespace tusker::io
