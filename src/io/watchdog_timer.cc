#include "io/watchdog_timer.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include "common/check.h"
#include "common/log.h"
#include "common/units.h"
#include "io/local_socket.h"

namespace tusker::io {
namespace {

constexpr char kNamePrefix[] = "watchdog/";
constexpr itimerspec kTimeout{.it_value = {.tv_sec = 1}};
constexpr int64_t kPostponeIntervalNs = 250 * kMillisecond;

}  // namespace

WatchdogTimer::WatchdogTimer(SystemLoop& loop, const std::string& name)
    : loop_(loop),
      timer_descriptor_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)),
      listener_descriptor_(ListenOnLocalSocket(kNamePrefix + name)) {
  TUSKER_CHECK(timer_descriptor_ >= 0);
  if (listener_descriptor_ < 0) {
    LogWarning("cannot listen on the local socket of watchdog timer {}", name);
    return;
  }
  loop_.Watch(listener_descriptor_, EPOLLIN | EPOLLET, this);
  Postpone();
}

WatchdogTimer::~WatchdogTimer() {
  loop_.CancelTimer(postpone_timer_);
  close(timer_descriptor_);
  if (listener_descriptor_ < 0) return;
  loop_.Unwatch(listener_descriptor_);
  close(listener_descriptor_);
}

void WatchdogTimer::Postpone() {
  TUSKER_CHECK(timerfd_settime(timer_descriptor_, 0, &kTimeout, nullptr) == 0);
  postpone_timer_ = loop_.RunAfter(kPostponeIntervalNs, [this] { Postpone(); });
}

void WatchdogTimer::OnReady(uint32_t) {
  for (int connection = 0;
       (connection = accept4(listener_descriptor_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)) >= 0;) {
    if (!PrepareLocalConnection(connection)) continue;
    SendDescriptor(connection, timer_descriptor_);
    close(connection);
  }
}

WatchdogObserver::WatchdogObserver(SystemLoop& loop, const std::string& name, std::function<void()> on_expiry)
    : loop_(loop), on_expiry_(std::move(on_expiry)) {
  ReplaceDescriptor(ConnectToLocalSocket(kNamePrefix + name));
}

void WatchdogObserver::ReplaceDescriptor(int descriptor) {
  if (descriptor_ >= 0) {
    loop_.Unwatch(descriptor_);
    close(descriptor_);
  }
  descriptor_ = descriptor;
  // Edge-triggered, because reading the timer would hide its expiry from the other observers.
  if (descriptor_ >= 0) loop_.Watch(descriptor_, EPOLLIN | EPOLLET, this);
}

void WatchdogObserver::OnReady(uint32_t) {
  if (std::exchange(has_timer_, true)) return on_expiry_();
  ReplaceDescriptor(ReceiveDescriptor(descriptor_));
}

}  // namespace tusker::io
