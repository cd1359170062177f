#pragma once

#include <atomic>
#include <deque>
#include <unordered_map>

#include "bench/load/shared_memory.h"
#include "bench/load/workload.h"
#include "bench/onsale/dataset.h"
#include "bench/report.h"

namespace tusker::bench {

// 60% seat maps, 15% order lookups, 15% holds and 10% checkouts.
class OnSaleWorkload final : public Workload {
 public:
  // Each statement is a round trip of its own. With `uses_pipelines`, one whose result the client does not
  // need is sent together with the next, so a hold takes 2 round trips instead of 4, and a checkout 3 instead
  // of 6.
  OnSaleWorkload(const Dataset& dataset, double transaction_count, bool uses_pipelines = false);

  std::vector<std::pair<std::string, std::string>> ListStatements() const override { return statements_; }
  void RunTransaction(TransactionContext& context) override;

  // The latency of each statement, from its sending to its result.
  void AddStatementLatencies(Report& report) const;
  // After the load: compares the database with what the clients were told.
  void CheckResults(const std::string& url, Report& report) const;

 private:
  // In the order of ListStatements.
  enum Statement : uint8_t {
    kBegin,
    kCommit,
    kSeatMap,
    kOrderLookup,
    kClaimSeats,
    kInsertCart,
    kSellSeats,
    kInsertOrder,
    kInsertTickets,
    kCountSale,
    kStatementCount
  };
  struct Counters {
    std::atomic<int64_t> next_section_id;
    std::atomic<int64_t> last_cart_id;
    std::atomic<int64_t> hold_count;
    std::atomic<int64_t> successful_hold_count;
    std::atomic<int64_t> checkout_count;
    std::atomic<int64_t> own_order_lookup_count;
    std::atomic<size_t> order_count;
  };
  enum class Outcome : uint8_t { kUnknown, kAcknowledged, kRefused };
  // An order whose COMMIT was sent.
  struct Order {
    int64_t id;
    int ticket_count;
    Outcome outcome;
  };
  struct Cart {
    int64_t id = 0;
    int64_t customer_id = 0;
    int64_t section_id = 0;
    std::string seat_numbers = "{}";
    int seat_count = 0;
    int64_t hold_start_ns = 0;
  };

  QueryResult Execute(TransactionContext& context, Statement statement,
                      std::initializer_list<std::string> parameters = {});
  void ExecuteOrQueue(TransactionContext& context, Statement statement,
                      std::initializer_list<std::string> parameters = {});
  void ShowSeatMap(TransactionContext& context);
  void LookUpOrder(TransactionContext& context);
  void HoldSeats(TransactionContext& context);
  void CheckOut(TransactionContext& context);
  Cart TakeCart();
  void CheckOrders(Connection& connection, Report& report) const;

  const Dataset dataset_;
  const bool uses_pipelines_;
  const std::vector<std::pair<std::string, std::string>> statements_;
  SharedArray<std::array<Histogram, kStatementCount>> statement_latencies_;  // By client process.
  SharedArray<Counters> counters_;
  SharedArray<std::atomic<int64_t>> on_sale_section_ids_;  // By popularity.
  SharedArray<Order> orders_;

  // Of this client process.
  std::discrete_distribution<int> popularity_;
  std::deque<Cart> carts_;
  std::unordered_map<size_t, Order> unread_orders_;  // By session.
};

}  // namespace tusker::bench
