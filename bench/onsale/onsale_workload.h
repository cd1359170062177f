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
  OnSaleWorkload(const Dataset& dataset, double transaction_count);

  std::vector<std::pair<std::string, std::string>> ListStatements() const override;
  void RunTransaction(TransactionContext& context) override;

  // After the load: compares the database with what the clients were told.
  void CheckResults(const std::string& url, Report& report) const;

 private:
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

  void ShowSeatMap(TransactionContext& context);
  void LookUpOrder(TransactionContext& context);
  void HoldSeats(TransactionContext& context);
  void CheckOut(TransactionContext& context);
  Cart TakeCart();
  void CheckOrders(Connection& connection, Report& report) const;

  const Dataset dataset_;
  SharedArray<Counters> counters_;
  SharedArray<std::atomic<int64_t>> on_sale_section_ids_;  // By popularity.
  SharedArray<Order> orders_;

  // Of this client process.
  std::discrete_distribution<int> popularity_;
  std::deque<Cart> carts_;
  std::unordered_map<size_t, Order> unread_orders_;  // By session.
};

}  // namespace tusker::bench
