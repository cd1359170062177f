#pragma once

#include <atomic>
#include <deque>
#include <unordered_map>

#include "bench/load/shared_memory.h"
#include "bench/onsale/application.h"
#include "bench/onsale/dataset.h"
#include "bench/onsale/onsale_records.h"
#include "bench/onsale/sale_workload.h"

namespace tusker::bench {

// 60% seat maps, 15% order lookups, 15% holds and 10% checkouts. The style "search" has 96% seat maps of 200
// rows, 2.4% holds and 1.6% checkouts.
class OnSaleWorkload final : public SaleWorkload {
 public:
  // `style` is one of kApplicationStyles.
  OnSaleWorkload(const Dataset& dataset, double transaction_count,
                 const std::string& style = kApplicationStyles[0]);

  const Dataset& GetDataset() const { return dataset_; }
  const std::string& GetStyle() const { return style_; }

  // Creates what the style needs, and probes the floor of the idle database.
  void PrepareDatabase(const std::string& url) override;
  std::string GetPrewarmSql() const override { return MakePrewarmSql(dataset_); }
  void SetMachine(int machine_index, int machine_count);

  NamedStatements ListStatements() const override;
  void RunTransaction(TransactionContext& context) override;
  bool HasProbes() const override { return true; }
  void RunProbe(TransactionContext& context) override;

  // After the load. The records include those of AddMachine.
  OnSaleRecords CollectRecords() const;
  void AddMachine(const OnSaleRecords& records) { other_machines_.Merge(records); }
  // Also adds the floor, and the time above it.
  void AddLatencyFigures(const LoadResult& result, Report& report) const override;
  void CheckResults(const std::string& url, Report& report) const override;

 private:
  enum class TransactionKind : uint8_t { kSeatMap, kOrderLookup, kHold, kCheckout };
  // The latest acknowledged hold in a section.
  struct LatestHold {
    int64_t start_ms : 48;
    int64_t seat_number : 16;  // Zero if there was none.
  };
  struct Counters {
    std::atomic<int64_t> cart_id_count;
    // Holds and checkouts that ended with an error are not counted.
    std::atomic<int64_t> hold_count;
    std::atomic<int64_t> successful_hold_count;
    std::atomic<int64_t> checkout_count;
    std::atomic<int64_t> own_order_lookup_count;
    std::atomic<int64_t> freshness_check_count;
    std::atomic<size_t> order_count;
  };

  TransactionKind DrawKind(TransactionContext& context) const;
  void ShowSeatMap(TransactionContext& context);
  void LookUpOrder(TransactionContext& context);
  void HoldSeats(TransactionContext& context);
  void CheckOut(TransactionContext& context);
  Cart TakeCart();

  const Dataset dataset_;
  const std::string style_;
  const bool is_search_;
  NamedLatencies latencies_;
  const std::unique_ptr<Application> application_;
  int machine_index_ = 0;
  int machine_count_ = 1;
  SharedArray<Counters> counters_;
  SharedArray<std::atomic<int64_t>> on_sale_section_ids_;  // By popularity.
  SharedArray<std::atomic<LatestHold>> latest_holds_;      // By section id. Only for the style "search".
  SharedArray<OrderRecord> orders_;
  OnSaleRecords other_machines_;
  std::optional<ProbedFloor> idle_floor_;

  // Of this client process.
  std::discrete_distribution<int> popularity_;
  std::vector<int64_t> successor_ids_;  // See PlanSuccessors.
  std::deque<Cart> carts_;
  std::unordered_map<size_t, OrderRecord> unread_orders_;  // By session.
};

}  // namespace tusker::bench
