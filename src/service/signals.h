#pragma once

#include <functional>
#include <initializer_list>

#include "io/system_loop.h"

namespace tusker::service {

// Delivers signals as tasks of a loop. Create it before any thread starts, and keep it for the life of the
// process.
class SignalWatcher final : private io::SystemLoop::Watcher {
 public:
  SignalWatcher(io::SystemLoop& loop, std::initializer_list<int> signals,
                std::function<void(int signal)> on_signal);

 private:
  void OnReady(uint32_t epoll_events) override;

  int descriptor_;
  const std::function<void(int)> on_signal_;
};

}  // namespace tusker::service
