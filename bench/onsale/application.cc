#include "bench/onsale/application.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "bench/onsale/dataset.h"

namespace tusker::bench {

using std::to_string;

NamedStatements Application::ListReadStatements() const {
  return {
      {"seat_map",
       fmt::format(
           "SELECT seat_number, label, price_cents, is_sold OR coalesce(held_until > now(), false) AS "
           "is_taken "
           "FROM seats WHERE section_id = $1 AND seat_number BETWEEN $2 AND $3 {}ORDER BY seat_number",
           reads_buyers_ ? "AND EXISTS (SELECT 1 FROM customers WHERE id = $4 AND email = $5) " : "")},
      {"order_lookup",
       fmt::format(
           "SELECT o.ticket_count, o.total_cents, e.name, s.name, t.seat_number, t.barcode{} FROM orders o "
           "JOIN sections s ON s.id = o.section_id JOIN events e ON e.id = s.event_id "
           "JOIN tickets t ON t.order_id = o.id {}WHERE o.id = $1",
           reads_buyers_ ? ", c.name" : "",
           reads_buyers_ ? "JOIN customers c ON c.id = o.customer_id " : "")}};
}

QueryResult Application::ReadSeatMap(TransactionContext& context, int64_t section_id, int64_t first_seat,
                                     int64_t last_seat) {
  return ExecutePrepared(context, "seat_map",
                         {to_string(section_id), to_string(first_seat), to_string(last_seat)});
}

QueryResult Application::ReadSeatMapAsBuyer(TransactionContext& context, int64_t section_id,
                                            int64_t first_seat, int64_t last_seat, int64_t customer_id) {
  return ExecutePrepared(context, "seat_map",
                         {to_string(section_id), to_string(first_seat), to_string(last_seat),
                          to_string(customer_id), MakeEmailAddress(customer_id)});
}

OrderContents Application::ReadOrder(TransactionContext& context, int64_t order_id) {
  const QueryResult tickets = ExecutePrepared(context, "order_lookup", {to_string(order_id)});
  if (tickets.GetRowCount() == 0) return {};
  return {tickets.GetInteger(), tickets.GetRowCount()};
}

std::vector<int> Application::ReadSeatNumbers(const QueryResult& result) {
  std::vector<int> seat_numbers(result.GetRowCount());
  for (int row = 0; row < result.GetRowCount(); ++row)
    seat_numbers[row] = static_cast<int>(result.GetInteger(row));
  return seat_numbers;
}

std::string Application::FormatArray(const std::vector<int>& values) {
  return "{" + absl::StrJoin(values, ",") + "}";
}

std::string Application::FormatHoldExpiry() {
  return fmt::format("now() + interval '{} seconds'", kHoldSeconds);
}

QueryResult Application::ExecutePrepared(TransactionContext& context, const char* name,
                                         std::initializer_list<std::string> parameters) {
  return latencies_.Measure(context, name,
                            [&] { return context.connection.ExecutePrepared(name, parameters); });
}

std::unique_ptr<Application> MakeApplication(const std::string& style, NamedLatencies& latencies) {
  if (style == "functions") return MakeFunctionApplication(latencies);
  if (style == "orm-literals") return MakeLiteralOrmApplication(latencies);
  if (style == "orm-unnamed") return MakeUnnamedOrmApplication(latencies);
  return MakePreparedApplication(style, latencies);
}

}  // namespace tusker::bench
