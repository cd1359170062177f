// A kernel timer that one process keeps postponing, and that other processes of its user watch. So they learn
// within a second that it has stopped running, and are never woken while it runs. Loop thread only.
#pragma once

#include <functional>
#include <string>

#include "io/system_loop.h"

namespace tusker::io {

class WatchdogTimer final : private SystemLoop::Watcher {
 public:
  // `name` must be unique on the host.
  WatchdogTimer(SystemLoop& loop, const std::string& name);
  WatchdogTimer(const WatchdogTimer&) = delete;
  WatchdogTimer& operator=(const WatchdogTimer&) = delete;
  ~WatchdogTimer();

 private:
  void Postpone();
  void OnReady(uint32_t epoll_events) override;

  SystemLoop& loop_;
  const int timer_descriptor_;
  const int listener_descriptor_;
  TimerId postpone_timer_;
};

class WatchdogObserver final : private SystemLoop::Watcher {
 public:
  // `on_expiry` runs once for each pause. It never runs if no WatchdogTimer has `name` now.
  WatchdogObserver(SystemLoop& loop, const std::string& name, std::function<void()> on_expiry);
  WatchdogObserver(const WatchdogObserver&) = delete;
  WatchdogObserver& operator=(const WatchdogObserver&) = delete;
  ~WatchdogObserver() { ReplaceDescriptor(-1); }

 private:
  void ReplaceDescriptor(int descriptor);
  void OnReady(uint32_t epoll_events) override;

  SystemLoop& loop_;
  const std::function<void()> on_expiry_;
  int descriptor_ = -1;  // First the connection, and then the timer that it has delivered.
  bool has_timer_ = false;
};

}  // namespace tusker::io
