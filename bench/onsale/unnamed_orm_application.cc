// The on-sale as a query builder of the Drizzle kind writes it: an unnamed statement that is parsed at each
// call, one parameter for each element of a list, and related rows as JSON from lateral subqueries.
#include <fmt/format.h>

#include "bench/onsale/application.h"

namespace tusker::bench {
namespace {

using std::to_string;

// Appends `value`, and returns its placeholder.
std::string AddParameter(std::vector<std::string>& parameters, std::string value) {
  parameters.push_back(std::move(value));
  return fmt::format("${}", parameters.size());
}

class UnnamedOrmApplication final : public Application {
 public:
  using Application::Application;

  NamedStatements ListStatements() const override { return {}; }
  RoundTripCounts GetRoundTripCounts() const override { return {.hold = 4, .checkout = 6}; }

  QueryResult ReadSeatMap(TransactionContext& context, int64_t section_id, int64_t first_seat,
                          int64_t last_seat) override {
    return Execute(context, "seat_map",
                   "select seat_number, label, price_cents, is_sold, held_until from seats "
                   "where (seats.section_id = $1 and seats.seat_number >= $2) "
                   "order by seats.seat_number asc limit $3",
                   {to_string(section_id), to_string(first_seat), to_string(last_seat - first_seat + 1)});
  }

  OrderContents ReadOrder(TransactionContext& context, int64_t order_id) override {
    const QueryResult order = Execute(
        context, "order_lookup",
        "select o.ticket_count, o_tickets.data, o.total_cents, o_section.data from orders o "
        "left join lateral ("
        "select coalesce(json_agg(json_build_array(t.seat_number, t.barcode)), '[]'::json) as data "
        "from tickets t where t.order_id = o.id) o_tickets on true "
        "left join lateral (select json_build_array(s.name, s.event_id) as data "
        "from (select * from sections where sections.id = o.section_id limit $1) s) o_section on true "
        "where o.id = $2 limit $3",
        {"1", to_string(order_id), "1"});
    if (order.GetRowCount() == 0) return {};
    const std::string_view tickets = order.GetText(0, 1);
    return {order.GetInteger(), std::count(tickets.begin(), tickets.end(), '[') - 1};
  }

  std::vector<int> HoldSeats(TransactionContext& context, const Cart& cart, int64_t seat_count) override {
    const std::string section_id = to_string(cart.section_id);
    Execute(context, "begin", "begin");
    std::vector<int> seat_numbers = ReadSeatNumbers(
        Execute(context, "claim_seats",
                "update seats set cart_id = $1, held_until = " + FormatHoldExpiry() +
                    " where (section_id, seat_number) in (select section_id, seat_number from seats "
                    "where (section_id = $2 and is_sold = $3 and (held_until is null or held_until < now())) "
                    "order by seat_number asc limit $4 for update skip locked) returning seat_number",
                {to_string(cart.id), section_id, "false", to_string(seat_count)}));
    if (!seat_numbers.empty()) {
      Execute(context, "insert_cart",
              "insert into carts (id, customer_id, section_id, seat_count, expires_at) "
              "values ($1, $2, $3, $4, " +
                  FormatHoldExpiry() + ")",
              {to_string(cart.id), to_string(cart.customer_id), section_id, to_string(seat_numbers.size())});
    }
    Execute(context, "commit", "commit");
    return seat_numbers;
  }

  void CheckOut(TransactionContext& context, const Cart& cart, Checkout& checkout) override {
    std::vector<std::string> parameters = {"true", to_string(cart.section_id), to_string(cart.id)};
    std::vector<std::string> placeholders;
    for (const int seat_number : cart.seat_numbers)
      placeholders.push_back(AddParameter(parameters, to_string(seat_number)));
    if (placeholders.empty()) placeholders.emplace_back("null");
    Execute(context, "begin", "begin");
    const QueryResult seats = Execute(
        context, "sell_seats",
        fmt::format("update seats set is_sold = $1 where (section_id = $2 and cart_id = $3 "
                    "and seat_number in ({}) and held_until > now()) returning seat_number, price_cents",
                    fmt::join(placeholders, ", ")),
        parameters);
    checkout.ticket_count = seats.GetRowCount();
    if (checkout.ticket_count > 0) InsertOrder(context, cart, seats, checkout);
    Execute(context, "commit", "commit");
  }

 private:
  void InsertOrder(TransactionContext& context, const Cart& cart, const QueryResult& seats,
                   Checkout& checkout) {
    const std::string section_id = to_string(cart.section_id);
    const std::string ticket_count = to_string(checkout.ticket_count);
    const std::string total_cents = to_string(checkout.ticket_count * seats.GetInteger(0, 1));
    checkout.order_id =
        Execute(
            context, "insert_order",
            "insert into orders "
            "(id, customer_id, section_id, ticket_count, total_cents, payment_reference, created_at) "
            "values (default, $1, $2, $3, $4, $5, default) returning id",
            {to_string(cart.customer_id), section_id, ticket_count, total_cents, checkout.payment_reference})
            .GetInteger();
    std::vector<std::string> parameters;
    std::vector<std::string> rows;
    for (const int seat_number : ReadSeatNumbers(seats)) {
      const std::string placeholders[] = {
          AddParameter(parameters, to_string(checkout.order_id)),
          AddParameter(parameters, to_string(seat_number)), AddParameter(parameters, section_id),
          AddParameter(parameters, checkout.payment_reference + to_string(seat_number))};
      rows.push_back(fmt::format("({})", fmt::join(placeholders, ", ")));
    }
    Execute(context, "insert_tickets",
            fmt::format("insert into tickets (order_id, seat_number, section_id, barcode) values {}",
                        fmt::join(rows, ", ")),
            parameters);
    Execute(context, "count_sale", "update sections set sold = sections.sold + $1 where sections.id = $2",
            {ticket_count, section_id});
    checkout.is_commit_sent = true;
  }

  QueryResult Execute(TransactionContext& context, const char* name, const std::string& sql,
                      const std::vector<std::string>& parameters = {}) {
    return latencies_.Measure(context, name,
                              [&] { return context.connection.ExecuteUnnamed(sql, parameters); });
  }
};

}  // namespace

std::unique_ptr<Application> MakeUnnamedOrmApplication(NamedLatencies& latencies) {
  return std::make_unique<UnnamedOrmApplication>(latencies);
}

}  // namespace tusker::bench
