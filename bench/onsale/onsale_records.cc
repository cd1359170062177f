#include "bench/onsale/onsale_records.h"

#include <fmt/core.h>

#include <unordered_map>

namespace tusker::bench {
namespace {

using enum OrderRecord::Outcome;

constexpr double kMinSuccessPercent = 80;
constexpr int kWindowSeconds = 5;

double GetPercent(int64_t part, int64_t whole) {
  return 100.0 * static_cast<double>(part) / static_cast<double>(std::max<int64_t>(whole, 1));
}

void CheckOrders(Connection& connection, const Dataset& dataset, const OnSaleRecords& records,
                 Report& report) {
  const QueryResult stored = connection.Execute(fmt::format(
      "SELECT o.id, o.ticket_count, t.count, right(o.payment_reference, 12) FROM orders o "
      "LEFT JOIN (SELECT order_id, count(*) FROM tickets WHERE order_id > {0} GROUP BY order_id) t "
      "ON t.order_id = o.id WHERE o.id > {0}",
      dataset.last_order_id));
  std::unordered_multimap<int64_t, int> rows_by_cart_id;
  int64_t partial_count = 0;
  for (int row = 0; row < stored.GetRowCount(); ++row) {
    rows_by_cart_id.emplace(std::strtoll(stored.GetText(row, 3), nullptr, 16), row);
    partial_count += stored.GetInteger(row, 1) != stored.GetInteger(row, 2);
  }
  int64_t acknowledged_count = 0;
  int64_t missing_count = 0;
  for (const OrderRecord& order : records.orders) {
    if (order.outcome == kRefused) continue;
    const auto row = rows_by_cart_id.extract(order.cart_id);
    if (order.outcome == kUnknown) continue;
    ++acknowledged_count;
    missing_count += row.empty() || stored.GetInteger(row.mapped(), 0) != order.id ||
                     stored.GetInteger(row.mapped(), 1) != order.ticket_count;
  }
  report.AddCheck("the stored orders are exactly the acknowledged ones",
                  missing_count == 0 && rows_by_cart_id.empty() && partial_count == 0,
                  fmt::format("{} acknowledged, {} missing, {} unexpected, {} partial", acknowledged_count,
                              missing_count, rows_by_cart_id.size(), partial_count));

  const double hold_percent = GetPercent(records.successful_hold_count, records.hold_count);
  const double checkout_percent = GetPercent(acknowledged_count, records.checkout_count);
  report.AddFigure("holds_with_seats_percent", hold_percent);
  report.AddFigure("checkouts_with_sales_percent", checkout_percent);
  report.AddFigure("lookups_of_own_orders", records.own_order_lookup_count);
  report.AddCheck("at least 80% of the holds and checkouts succeeded",
                  std::min(hold_percent, checkout_percent) >= kMinSuccessPercent, "");
}

}  // namespace

void OnSaleRecords::Merge(const OnSaleRecords& other) {
  hold_count += other.hold_count;
  successful_hold_count += other.successful_hold_count;
  checkout_count += other.checkout_count;
  own_order_lookup_count += other.own_order_lookup_count;
  orders.insert(orders.end(), other.orders.begin(), other.orders.end());
  for (const auto& [name, histogram] : other.latencies) latencies[name].Merge(histogram);
}

std::string MakePaymentReference(uint64_t random_number, int64_t cart_id) {
  return fmt::format("{:016x}{:012x}", random_number, cart_id);
}

void CheckOnSale(const std::string& url, const Dataset& dataset, const OnSaleRecords& records,
                 Report& report) {
  Connection connection(url);
  const std::string new_tickets = fmt::format("tickets WHERE order_id > {}", dataset.last_order_id);
  const auto check_no_rows = [&](const char* name, const std::string& query) {
    const int64_t row_count =
        connection.Execute("SELECT count(*) FROM (" + query + ") AS violations").GetInteger();
    report.AddCheck(name, row_count == 0, fmt::format("{} violations", row_count));
  };
  check_no_rows("no seat was sold twice",
                "SELECT 1 FROM " + new_tickets + " GROUP BY section_id, seat_number HAVING count(*) > 1");
  check_no_rows(
      "sold counters match the tickets and the sold seats",
      fmt::format(
          "SELECT 1 FROM sections s LEFT JOIN (SELECT section_id, count(*) FROM {0} GROUP BY section_id) t "
          "ON t.section_id = s.id LEFT JOIN (SELECT section_id, count(*) FROM seats WHERE section_id >= {1} "
          "AND is_sold GROUP BY section_id) x ON x.section_id = s.id "
          "WHERE s.id >= {1} AND (s.sold <> coalesce(t.count, 0) OR s.sold <> coalesce(x.count, 0))",
          new_tickets, dataset.first_new_section_id));
  CheckOrders(connection, dataset, records, report);
}

nlohmann::ordered_json ProbedFloor::Describe(const RoundTripCounts& counts) const {
  return {{"round_trip_ms", read_ms},
          {"flush_ms", RoundFigure(write_ms - read_ms)},
          {"hold_ms", RoundFigure(GetWriteTransactionMs(counts.hold))},
          {"checkout_ms", RoundFigure(GetWriteTransactionMs(counts.checkout))}};
}

void AddFloorFigures(const LoadResult& result, OnSaleRecords records, const RoundTripCounts& counts,
                     Report& report) {
  const auto get_median_ms = [&](const char* name) { return records.latencies[name].GetQuantileMs(0.5); };
  const ProbedFloor floor{get_median_ms("probe_read"), get_median_ms("probe_write")};
  if (floor.write_ms == 0) return;  // The run was too short for a probe.
  report.AddFigure("floor", floor.Describe(counts));
  // A tenth of the transactions are checkouts, so at the floor the p99 of the mix is that of a checkout.
  const double checkout_floor_ms = floor.GetWriteTransactionMs(counts.checkout);
  const auto [worst_p99_ms, worst_second] = result.FindWorstWindow(kWindowSeconds);
  report.AddFigure(
      "above_floor",
      {{"seat_map_p50_ms", RoundFigure(get_median_ms("seat_map") - floor.read_ms)},
       {"hold_p50_ms", RoundFigure(get_median_ms("whole_hold") - floor.GetWriteTransactionMs(counts.hold))},
       {"checkout_p50_ms", RoundFigure(get_median_ms("whole_checkout") - checkout_floor_ms)},
       {"worst_window_p99_ms", RoundFigure(worst_p99_ms - checkout_floor_ms)}});
  report.AddFigure("probe_p99_ms_in_worst_window",
                   result.Merge(worst_second, worst_second + kWindowSeconds).probes.GetQuantileMs(0.99));
  report.AddLatencies("probe_transactions", result.Merge(0, INT32_MAX).probes);
}

}  // namespace tusker::bench
