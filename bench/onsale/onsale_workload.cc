#include "bench/onsale/onsale_workload.h"

#include <fmt/core.h>

#include "io/fiber.h"

namespace tusker::bench {
namespace {

using std::to_string;

constexpr double kZipfExponent = 0.8;
constexpr double kColdAccessProbability = 0.01;
constexpr int kSeatMapRowCount = 50;
constexpr int kMaxSeatsPerHold = 6;
constexpr int kHoldSeconds = 10;
// A cart that has not been checked out by then is abandoned, and its hold expires.
constexpr int64_t kAbandonDelayNs = 2 * kSecond;
constexpr double kMinSuccessPercent = 80;

// Uniform over the last `hot_count` ids, except for the cold accesses.
int64_t DrawId(TransactionContext& context, int64_t last_id, int64_t hot_count) {
  return context.DrawUniform(context.DrawChance(kColdAccessProbability) ? 1 : last_id - hot_count + 1,
                             last_id);
}

std::string FormatFirstColumnAsArray(const QueryResult& result) {
  std::string array = "{";
  for (int row = 0; row < result.GetRowCount(); ++row)
    array.append(row > 0 ? "," : "").append(result.GetText(row));
  return array + "}";
}

std::vector<std::pair<std::string, std::string>> MakeStatements() {
  const std::string expiry = fmt::format("now() + interval '{} seconds'", kHoldSeconds);
  return {
      {"begin", "BEGIN"},
      {"commit", "COMMIT"},
      {"seat_map",
       "SELECT seat_number, label, price_cents, is_sold OR coalesce(held_until > now(), false) AS is_taken "
       "FROM seats "
       "WHERE section_id = $1 AND seat_number BETWEEN $2 AND $3 ORDER BY seat_number"},
      {"order_lookup",
       "SELECT o.ticket_count, o.total_cents, e.name, s.name, t.seat_number, t.barcode FROM orders o "
       "JOIN sections s ON s.id = o.section_id JOIN events e ON e.id = s.event_id JOIN tickets t ON "
       "t.order_id = o.id "
       "WHERE o.id = $1"},
      {"claim_seats",
       "WITH free AS (SELECT seat_number FROM seats WHERE section_id = $1 AND NOT is_sold "
       "AND (held_until IS NULL OR held_until < now()) ORDER BY seat_number LIMIT $2 FOR UPDATE SKIP LOCKED) "
       "UPDATE seats SET cart_id = $3, held_until = " +
           expiry +
           " FROM free WHERE seats.section_id = $1 AND seats.seat_number = free.seat_number RETURNING "
           "seats.seat_number"},
      {"insert_cart", "INSERT INTO carts VALUES ($1, $2, $3, $4, " + expiry + ")"},
      {"sell_seats",
       "UPDATE seats SET is_sold = true WHERE section_id = $1 AND seat_number = ANY ($2::int[]) AND cart_id "
       "= $3 "
       "AND held_until > now() RETURNING seat_number, price_cents"},
      {"insert_order",
       "INSERT INTO orders (customer_id, section_id, ticket_count, total_cents, payment_reference) "
       "VALUES ($1, $2, $3, $4, $5) RETURNING id"},
      {"insert_tickets",
       "INSERT INTO tickets SELECT $1, seat_number, $2, $3::text || seat_number FROM unnest($4::int[]) AS "
       "seat_number"},
      {"count_sale", "UPDATE sections SET sold = sold + $2 WHERE id = $1"}};
}

}  // namespace

OnSaleWorkload::OnSaleWorkload(const Dataset& dataset, double transaction_count, bool uses_pipelines)
    : dataset_(dataset),
      uses_pipelines_(uses_pipelines),
      statements_(MakeStatements()),
      statement_latencies_(kMaxProcessCount),
      on_sale_section_ids_(dataset.shape.on_sale_section_count),
      orders_(static_cast<size_t>(transaction_count) + 10000),
      popularity_(MakeZipfDistribution(dataset.shape.on_sale_section_count, kZipfExponent)) {
  counters_->next_section_id = dataset.first_new_section_id;
  counters_->last_cart_id = dataset.last_cart_id;
  for (size_t rank = 0; rank < on_sale_section_ids_.size(); ++rank)
    on_sale_section_ids_[rank] = counters_->next_section_id++;
}

QueryResult OnSaleWorkload::Execute(TransactionContext& context, Statement statement,
                                    std::initializer_list<std::string> parameters) {
  const int64_t start_ns = io::GetMonotonicNs();
  QueryResult result = context.connection.ExecutePrepared(statements_[statement].first.c_str(), parameters);
  statement_latencies_[context.process_index][statement].Add(io::GetMonotonicNs() - start_ns);
  return result;
}

void OnSaleWorkload::ExecuteOrQueue(TransactionContext& context, Statement statement,
                                    std::initializer_list<std::string> parameters) {
  if (uses_pipelines_)
    return context.connection.QueuePrepared(statements_[statement].first.c_str(), parameters);
  Execute(context, statement, parameters);
}

void OnSaleWorkload::AddStatementLatencies(Report& report) const {
  for (size_t statement = 0; statement < kStatementCount; ++statement) {
    Histogram latencies;
    for (size_t process = 0; process < statement_latencies_.size(); ++process)
      latencies.Merge(statement_latencies_[process][statement]);
    if (latencies.GetCount() > 0) report.AddLatencies(statements_[statement].first, latencies);
  }
}

void OnSaleWorkload::RunTransaction(TransactionContext& context) {
  const int64_t percentile = context.DrawUniform(0, 99);
  context.is_write = percentile >= 75;
  if (percentile < 60) return ShowSeatMap(context);
  if (percentile < 75) return LookUpOrder(context);
  if (percentile < 90) return HoldSeats(context);
  CheckOut(context);
}

void OnSaleWorkload::ShowSeatMap(TransactionContext& context) {
  const int64_t section_id = context.DrawChance(kColdAccessProbability)
                                 ? context.DrawUniform(1, dataset_.last_section_id)
                                 : on_sale_section_ids_[popularity_(context.random)].load();
  const int64_t first_seat =
      context.DrawUniform(0, kSeatsPerSection / kSeatMapRowCount - 1) * kSeatMapRowCount + 1;
  const int64_t last_seat = first_seat + kSeatMapRowCount - 1;
  const QueryResult seats =
      Execute(context, kSeatMap, {to_string(section_id), to_string(first_seat), to_string(last_seat)});
  if (seats.GetRowCount() != kSeatMapRowCount || seats.GetInteger(0) != first_seat ||
      seats.GetInteger(kSeatMapRowCount - 1) != last_seat) {
    throw WrongAnswer(fmt::format("the map of section {} from seat {} has {} rows", section_id, first_seat,
                                  seats.GetRowCount()));
  }
}

void OnSaleWorkload::LookUpOrder(TransactionContext& context) {
  const auto own_order = unread_orders_.extract(context.session_index);
  counters_->own_order_lookup_count += !own_order.empty();
  const Order order =
      !own_order.empty()
          ? own_order.mapped()
          : Order{DrawId(context, dataset_.shape.GetPastOrderCount(), dataset_.shape.hot_order_count),
                  kTicketsPerPastOrder};
  const QueryResult tickets = Execute(context, kOrderLookup, {to_string(order.id)});
  if (tickets.GetRowCount() != order.ticket_count || tickets.GetInteger() != order.ticket_count) {
    throw WrongAnswer(fmt::format("{} order {} has {} tickets instead of {}",
                                  own_order.empty() ? "past" : "the session's own", order.id,
                                  tickets.GetRowCount(), order.ticket_count));
  }
}

void OnSaleWorkload::HoldSeats(TransactionContext& context) {
  std::atomic<int64_t>& on_sale_id = on_sale_section_ids_[popularity_(context.random)];
  Cart cart{.id = ++counters_->last_cart_id,
            .customer_id = DrawId(context, dataset_.shape.customer_count, dataset_.shape.hot_customer_count),
            .section_id = on_sale_id,
            .hold_start_ns = io::GetMonotonicNs()};
  const int64_t requested_count = context.DrawUniform(1, kMaxSeatsPerHold);
  ++counters_->hold_count;

  ExecuteOrQueue(context, kBegin);
  const QueryResult seats = Execute(
      context, kClaimSeats, {to_string(cart.section_id), to_string(requested_count), to_string(cart.id)});
  cart.seat_count = seats.GetRowCount();
  cart.seat_numbers = FormatFirstColumnAsArray(seats);
  if (cart.seat_count > requested_count) {
    throw WrongAnswer(fmt::format("a hold of {} seats got {}", requested_count, cart.seat_count));
  }
  if (cart.seat_count < requested_count && on_sale_id == cart.section_id) {
    // The section has sold out, so a new one takes its rank.
    const int64_t new_id = counters_->next_section_id++;
    int64_t expected_id = cart.section_id;
    if (new_id <= dataset_.last_section_id) on_sale_id.compare_exchange_strong(expected_id, new_id);
  }
  if (cart.seat_count > 0) {
    ExecuteOrQueue(context, kInsertCart,
                   {to_string(cart.id), to_string(cart.customer_id), to_string(cart.section_id),
                    to_string(cart.seat_count)});
  }
  Execute(context, kCommit);
  if (cart.seat_count == 0) return;
  ++counters_->successful_hold_count;
  carts_.push_back(std::move(cart));
}

OnSaleWorkload::Cart OnSaleWorkload::TakeCart() {
  while (carts_.size() > 1 && io::GetMonotonicNs() - carts_.front().hold_start_ns > kAbandonDelayNs)
    carts_.pop_front();
  if (carts_.empty()) return {};
  Cart cart = std::move(carts_.front());
  carts_.pop_front();
  return cart;
}

void OnSaleWorkload::CheckOut(TransactionContext& context) {
  const Cart cart = TakeCart();
  const std::string section_id = to_string(cart.section_id);
  ++counters_->checkout_count;

  ExecuteOrQueue(context, kBegin);
  const QueryResult seats = Execute(context, kSellSeats, {section_id, cart.seat_numbers, to_string(cart.id)});
  const int ticket_count = seats.GetRowCount();
  if (ticket_count != cart.seat_count &&
      io::GetMonotonicNs() - cart.hold_start_ns < (kHoldSeconds - 1) * kSecond) {
    throw WrongAnswer(
        fmt::format("cart {} holds {} seats instead of {}", cart.id, ticket_count, cart.seat_count));
  }
  if (ticket_count == 0) {
    Execute(context, kCommit);
    return;
  }
  const std::string reference = fmt::format("{:016x}{:012x}", context.random(), cart.id);
  const int64_t order_id = Execute(context, kInsertOrder,
                                   {to_string(cart.customer_id), section_id, to_string(ticket_count),
                                    to_string(ticket_count * seats.GetInteger(0, 1)), reference})
                               .GetInteger();
  ExecuteOrQueue(context, kInsertTickets,
                 {to_string(order_id), section_id, reference, FormatFirstColumnAsArray(seats)});
  ExecuteOrQueue(context, kCountSale, {section_id, to_string(ticket_count)});

  Order& order = orders_[counters_->order_count++];
  order = {order_id, ticket_count, Outcome::kUnknown};
  try {
    Execute(context, kCommit);
  } catch (const SqlError& error) {
    if (!error.sqlstate.starts_with("08") && !error.sqlstate.starts_with("57P"))
      order.outcome = Outcome::kRefused;
    throw;
  }
  order.outcome = Outcome::kAcknowledged;
  unread_orders_[context.session_index] = order;
}

void OnSaleWorkload::CheckOrders(Connection& connection, Report& report) const {
  const QueryResult stored = connection.Execute(fmt::format(
      "SELECT o.id, o.ticket_count, t.count FROM orders o LEFT JOIN (SELECT order_id, count(*) FROM tickets "
      "WHERE order_id > {0} GROUP BY order_id) t ON t.order_id = o.id WHERE o.id > {0}",
      dataset_.last_order_id));
  std::unordered_map<int64_t, int64_t> stored_ticket_counts;
  int64_t partial_count = 0;
  for (int row = 0; row < stored.GetRowCount(); ++row) {
    stored_ticket_counts[stored.GetInteger(row, 0)] = stored.GetInteger(row, 1);
    partial_count += stored.GetInteger(row, 1) != stored.GetInteger(row, 2);
  }
  int64_t acknowledged_count = 0;
  int64_t missing_count = 0;
  for (size_t index = 0; index < counters_->order_count; ++index) {
    const Order& order = orders_[index];
    if (order.outcome == Outcome::kRefused) continue;
    const auto stored_order = stored_ticket_counts.extract(order.id);
    if (order.outcome == Outcome::kUnknown) continue;
    ++acknowledged_count;
    missing_count += stored_order.empty() || stored_order.mapped() != order.ticket_count;
  }
  report.AddCheck("the stored orders are exactly the acknowledged ones",
                  missing_count == 0 && stored_ticket_counts.empty() && partial_count == 0,
                  fmt::format("{} acknowledged, {} missing, {} unexpected, {} partial", acknowledged_count,
                              missing_count, stored_ticket_counts.size(), partial_count));

  const auto get_percent = [](int64_t part, int64_t whole) {
    return 100.0 * static_cast<double>(part) / static_cast<double>(std::max<int64_t>(whole, 1));
  };
  const double hold_percent = get_percent(counters_->successful_hold_count, counters_->hold_count);
  const double checkout_percent = get_percent(acknowledged_count, counters_->checkout_count);
  report.AddFigure("holds_with_seats_percent", hold_percent);
  report.AddFigure("checkouts_with_sales_percent", checkout_percent);
  report.AddFigure("lookups_of_own_orders", counters_->own_order_lookup_count.load());
  report.AddCheck("at least 80% of the holds and checkouts succeeded",
                  std::min(hold_percent, checkout_percent) >= kMinSuccessPercent, "");
}

void OnSaleWorkload::CheckResults(const std::string& url, Report& report) const {
  Connection connection(url);
  const std::string new_tickets = fmt::format("tickets WHERE order_id > {}", dataset_.last_order_id);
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
          new_tickets, dataset_.first_new_section_id));
  CheckOrders(connection, report);
}

}  // namespace tusker::bench
