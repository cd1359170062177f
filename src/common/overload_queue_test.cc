#include "common/overload_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <memory>

namespace tusker {
namespace {

constexpr int64_t kStartNs = 100 * kSecond;
constexpr int64_t kTimeoutNs = kSecond;
constexpr int kMaxRetryCount = 3;

// A server that completes one request in a millisecond, and clients that retry after kTimeoutNs.
class RetryingLoad {
 public:
  explicit RetryingLoad(bool reports_abandonment) : reports_abandonment_(reports_abandonment) {}

  // `load_factor` is the rate of new requests, as a multiple of the capacity. Returns the same for the
  // replies that have arrived in time.
  double Run(double load_factor, int duration_seconds) {
    int reply_count = 0;
    for (int step = 0; step < duration_seconds * 1000; ++step, now_ns_ += kMillisecond) {
      for (due_count_ += load_factor; due_count_ >= 1; --due_count_) SendRequest(/*retry_count=*/0);
      ExpireRequests();
      reply_count += ServeRequest() ? 1 : 0;
    }
    return reply_count / (duration_seconds * 1000.0);
  }

  struct Request {
    int64_t start_ns;
    int retry_count;
    bool is_served = false;
    bool is_abandoned = false;
  };

  std::shared_ptr<Request> SendRequestWithoutTimeout() {
    const auto request = std::make_shared<Request>(Request{now_ns_, 0});
    queue_.GetTail().Push(request);
    return request;
  }
  size_t GetQueueSize() const { return queue_.GetSize(); }

 private:
  void SendRequest(int retry_count) {
    waiting_requests_.push_back(SendRequestWithoutTimeout());
    waiting_requests_.back()->retry_count = retry_count;
  }

  void ExpireRequests() {
    while (!waiting_requests_.empty() && now_ns_ - waiting_requests_.front()->start_ns >= kTimeoutNs) {
      const std::shared_ptr<Request> request = waiting_requests_.front();
      waiting_requests_.pop_front();
      if (request->is_served) continue;
      request->is_abandoned = true;
      if (reports_abandonment_) estimator_.RecordAbandonment(kTimeoutNs, now_ns_);
      if (request->retry_count < kMaxRetryCount) SendRequest(request->retry_count + 1);
    }
  }

  // The reply takes 50 ms, for the transaction's further round trips.
  bool ServeRequest() {
    while (!queue_.IsEmpty()) {
      const std::shared_ptr<Request> request = queue_.Pop(now_ns_);
      if (request->is_abandoned) {
        queue_.RefundTurn();
        continue;
      }
      request->is_served = now_ns_ + 50 * kMillisecond < request->start_ns + kTimeoutNs;
      return request->is_served;
    }
    return false;
  }

  const bool reports_abandonment_;
  TimeoutEstimator estimator_;
  OverloadQueue<ListQueue<std::shared_ptr<Request>>> queue_{estimator_};
  std::deque<std::shared_ptr<Request>> waiting_requests_;
  int64_t now_ns_ = kStartNs;
  double due_count_ = 0;
};

TEST(OverloadQueueTest, RecoversFromASpikeThatFifoOrderSustains) {
  for (const bool reports_abandonment : {true, false}) {
    RetryingLoad load(reports_abandonment);
    EXPECT_NEAR(load.Run(/*load_factor=*/0.7, /*duration_seconds=*/5), 0.7, 0.01);
    const double spike_goodput = load.Run(5, 5);
    load.Run(0.7, 5);
    const double later_goodput = load.Run(0.7, 20);
    if (reports_abandonment) {
      EXPECT_GT(spike_goodput, 0.8);
      EXPECT_GT(later_goodput, 0.69);
      EXPECT_LE(load.GetQueueSize(), 1);
    } else {
      EXPECT_LT(later_goodput, 0.1);
    }
  }
}

TEST(OverloadQueueTest, ServesAnItemWithoutTimeoutAndStaysBoundedInALastingOverload) {
  RetryingLoad load(/*reports_abandonment=*/true);
  load.Run(/*load_factor=*/3, /*duration_seconds=*/10);
  const auto request = load.SendRequestWithoutTimeout();
  EXPECT_GT(load.Run(3, 2), 0.8);
  EXPECT_EQ(request.use_count(), 1);
  load.Run(3, 20);
  EXPECT_LE(load.GetQueueSize(), 3 * (1 + kMaxRetryCount) * 1100);
}

TEST(OverloadQueueTest, OrderIsFifoUnlessManyClientsHaveRecentlyWaitedAndLeft) {
  constexpr int64_t kManyCount = TimeoutEstimator::kMinSampleCount;
  for (const auto& [abandonment_count, wait_ns, age_ns, is_fifo] :
       std::initializer_list<std::tuple<int64_t, int64_t, int64_t, bool>>{
           {kManyCount - 1, kTimeoutNs, 0, true},
           {kManyCount, kMillisecond, 0, true},
           {kManyCount, kTimeoutNs, 2 * kSecond, true},
           {kManyCount, 60 * kSecond, 0, true},  // The delay stays far below that timeout.
           {kManyCount, kTimeoutNs, 0, false}}) {
    TimeoutEstimator estimator;
    for (int count = 0; count < abandonment_count; ++count)
      estimator.RecordAbandonment(wait_ns, kStartNs - age_ns);
    OverloadQueue<ListQueue<int>> queue(estimator);
    bool has_fifo_order = true;
    for (int step = 0; step < 1500; ++step) {
      queue.GetTail().Push(2 * step);
      queue.GetTail().Push(2 * step + 1);
      has_fifo_order &= queue.Pop(kStartNs + step * kMillisecond) == step;
    }
    EXPECT_EQ(has_fifo_order, is_fifo) << abandonment_count << " " << wait_ns << " " << age_ns;
  }
}

}  // namespace
}  // namespace tusker
