// The on-sale as an object-relational mapper of the Django kind writes it: the simple protocol with literals,
// rows that are locked and read before they are updated, and related rows in a second query.
#include <fmt/format.h>

#include "bench/onsale/application.h"

namespace tusker::bench {
namespace {

constexpr char kSelectSeats[] =
    R"(SELECT "seats"."seat_number", "seats"."price_cents", "seats"."section_id", "seats"."is_sold", )"
    R"("seats"."held_until", "seats"."label" FROM "seats" )";

class LiteralOrmApplication final : public Application {
 public:
  using Application::Application;

  NamedStatements ListStatements() const override { return {}; }
  RoundTripCounts GetRoundTripCounts() const override {
    return {.order_lookup = 2, .hold = 5, .checkout = 7};
  }

  QueryResult ReadSeatMap(TransactionContext& context, int64_t section_id, int64_t first_seat,
                          int64_t last_seat) override {
    return Execute(context, "seat_map",
                   R"({}WHERE ("seats"."seat_number" >= {} AND "seats"."seat_number" <= {} )"
                   R"(AND "seats"."section_id" = {}) ORDER BY "seats"."seat_number" ASC)",
                   kSelectSeats, first_seat, last_seat, section_id);
  }

  OrderContents ReadOrder(TransactionContext& context, int64_t order_id) override {
    const QueryResult order =
        Execute(context, "get_order",
                R"(SELECT "orders"."ticket_count", "orders"."total_cents", "orders"."created_at", )"
                R"("sections"."name", "events"."name", "events"."starts_at" FROM "orders" )"
                R"(INNER JOIN "sections" ON ("orders"."section_id" = "sections"."id") )"
                R"(INNER JOIN "events" ON ("sections"."event_id" = "events"."id") )"
                R"(WHERE "orders"."id" = {} LIMIT 21)",
                order_id);
    if (order.GetRowCount() != 1) return {};
    const QueryResult tickets =
        Execute(context, "get_tickets",
                R"(SELECT "tickets"."order_id", "tickets"."seat_number", "tickets"."barcode" )"
                R"(FROM "tickets" WHERE "tickets"."order_id" IN ({}))",
                order_id);
    return {order.GetInteger(), tickets.GetRowCount()};
  }

  std::vector<int> HoldSeats(TransactionContext& context, const Cart& cart, int64_t seat_count) override {
    Execute(context, "begin", "BEGIN");
    std::vector<int> seat_numbers = ReadSeatNumbers(
        Execute(context, "lock_free_seats",
                R"({}WHERE (("seats"."held_until" IS NULL OR "seats"."held_until" < (now())) )"
                R"(AND NOT "seats"."is_sold" AND "seats"."section_id" = {}) )"
                R"(ORDER BY "seats"."seat_number" ASC LIMIT {} FOR UPDATE SKIP LOCKED)",
                kSelectSeats, cart.section_id, seat_count));
    if (!seat_numbers.empty()) {
      Execute(context, "claim_seats", R"(UPDATE "seats" SET "cart_id" = {}, "held_until" = ({}) WHERE {})",
              cart.id, FormatHoldExpiry(), FormatSeatFilter(cart, seat_numbers));
      Execute(context, "insert_cart",
              R"(INSERT INTO "carts" ("id", "customer_id", "section_id", "seat_count", "expires_at") )"
              R"(VALUES ({}, {}, {}, {}, ({})))",
              cart.id, cart.customer_id, cart.section_id, seat_numbers.size(), FormatHoldExpiry());
    }
    Execute(context, "commit", "COMMIT");
    return seat_numbers;
  }

  void CheckOut(TransactionContext& context, const Cart& cart, Checkout& checkout) override {
    Execute(context, "begin", "BEGIN");
    // A mapper sends no query for an empty IN list.
    const QueryResult seats =
        cart.seat_numbers.empty()
            ? QueryResult()
            : Execute(
                  context, "lock_held_seats",
                  R"({}WHERE ("seats"."cart_id" = {} AND "seats"."held_until" > (now()) AND {}) FOR UPDATE)",
                  kSelectSeats, cart.id, FormatSeatFilter(cart, cart.seat_numbers));
    checkout.ticket_count = seats.GetRowCount();
    if (checkout.ticket_count > 0) SellSeats(context, cart, seats, checkout);
    Execute(context, "commit", "COMMIT");
  }

 private:
  static std::string FormatSeatFilter(const Cart& cart, const std::vector<int>& seat_numbers) {
    return fmt::format(R"(("seats"."seat_number" IN ({}) AND "seats"."section_id" = {}))",
                       fmt::join(seat_numbers, ", "), cart.section_id);
  }

  void SellSeats(TransactionContext& context, const Cart& cart, const QueryResult& seats,
                 Checkout& checkout) {
    const std::vector<int> seat_numbers = ReadSeatNumbers(seats);
    Execute(context, "sell_seats", R"(UPDATE "seats" SET "is_sold" = true WHERE {})",
            FormatSeatFilter(cart, seat_numbers));
    checkout.order_id =
        Execute(context, "insert_order",
                R"(INSERT INTO "orders" ("customer_id", "section_id", "ticket_count", "total_cents", )"
                R"("payment_reference") VALUES ({}, {}, {}, {}, '{}') RETURNING "orders"."id")",
                cart.customer_id, cart.section_id, checkout.ticket_count,
                checkout.ticket_count * seats.GetInteger(0, 1), checkout.payment_reference)
            .GetInteger();
    std::vector<std::string> rows;
    for (const int seat_number : seat_numbers) {
      rows.push_back(fmt::format("({0}, {1}, {2}, '{3}{1}')", checkout.order_id, seat_number, cart.section_id,
                                 checkout.payment_reference));
    }
    Execute(context, "insert_tickets",
            R"(INSERT INTO "tickets" ("order_id", "seat_number", "section_id", "barcode") VALUES {})",
            fmt::join(rows, ", "));
    Execute(context, "count_sale",
            R"(UPDATE "sections" SET "sold" = ("sections"."sold" + {}) WHERE "sections"."id" = {})",
            checkout.ticket_count, cart.section_id);
    checkout.is_commit_sent = true;
  }

  template <typename... Arguments>
  QueryResult Execute(TransactionContext& context, const char* name, fmt::format_string<Arguments...> format,
                      Arguments&&... arguments) {
    const std::string sql = fmt::format(format, std::forward<Arguments>(arguments)...);
    return latencies_.Measure(context, name, [&] { return context.connection.Execute(sql); });
  }
};

}  // namespace

std::unique_ptr<Application> MakeLiteralOrmApplication(NamedLatencies& latencies) {
  return std::make_unique<LiteralOrmApplication>(latencies);
}

}  // namespace tusker::bench
