#include "service/signals.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>

#include "common/check.h"

namespace tusker::service {

SignalWatcher::SignalWatcher(io::SystemLoop& loop, std::initializer_list<int> signals,
                             std::function<void(int)> on_signal)
    : on_signal_(std::move(on_signal)) {
  sigset_t mask;
  sigemptyset(&mask);
  for (const int signal : signals) sigaddset(&mask, signal);
  pthread_sigmask(SIG_BLOCK, &mask, nullptr);
  descriptor_ = signalfd(-1, &mask, SFD_CLOEXEC | SFD_NONBLOCK);
  TUSKER_CHECK(descriptor_ >= 0);
  loop.Watch(descriptor_, EPOLLIN, this);
}

void SignalWatcher::OnReady(uint32_t /*epoll_events*/) {
  signalfd_siginfo received;
  if (read(descriptor_, &received, sizeof received) == sizeof received)
    on_signal_(static_cast<int>(received.ssi_signo));
}

}  // namespace tusker::service
