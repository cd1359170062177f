// Hand-written prepared statements in explicit transactions.
//
// - interactive and search: each statement is a round trip.
// - pipelined: a statement whose result the client does not need is sent together with the next.
// - surrogate-keys: interactive, on seats that have an id and are found through partial indexes.
#include "bench/onsale/application.h"

namespace tusker::bench {
namespace {

using std::to_string;

class PreparedApplication final : public Application {
 public:
  PreparedApplication(const std::string& style, NamedLatencies& latencies)
      : Application(latencies),
        uses_pipelines_(style == "pipelined"),
        has_surrogate_keys_(style == "surrogate-keys") {}

  NamedStatements ListStatements() const override {
    const std::string free_seats =
        "FROM seats WHERE section_id = $1 AND NOT is_sold AND (held_until IS NULL OR held_until < now()) ";
    const std::string hold_seats = "UPDATE seats SET cart_id = $3, held_until = " + FormatHoldExpiry();
    NamedStatements statements = ListReadStatements();
    statements.insert(
        statements.end(),
        {{"begin", "BEGIN"},
         {"commit", "COMMIT"},
         {"insert_cart", "INSERT INTO carts VALUES ($1, $2, $3, $4, " + FormatHoldExpiry() + ")"},
         {"insert_order",
          "INSERT INTO orders (customer_id, section_id, ticket_count, total_cents, payment_reference) "
          "VALUES ($1, $2, $3, $4, $5) RETURNING id"},
         {"insert_tickets",
          "INSERT INTO tickets SELECT $1, seat_number, $2, $3::text || seat_number "
          "FROM unnest($4::int[]) AS seat_number"},
         {"count_sale", "UPDATE sections SET sold = sold + $2 WHERE id = $1"}});
    if (has_surrogate_keys_) {
      statements.emplace_back("claim_seats",
                              hold_seats + " WHERE id IN (SELECT id " + free_seats +
                                  "ORDER BY id LIMIT $2 FOR UPDATE SKIP LOCKED) RETURNING seat_number");
      statements.emplace_back("sell_seats",
                              "UPDATE seats SET is_sold = true WHERE cart_id = $1 AND held_until > now() "
                              "RETURNING seat_number, price_cents");
    } else {
      statements.emplace_back(
          "claim_seats",
          "WITH free AS (SELECT seat_number " + free_seats +
              "ORDER BY seat_number LIMIT $2 FOR UPDATE SKIP LOCKED) " + hold_seats +
              " FROM free WHERE seats.section_id = $1 AND seats.seat_number = free.seat_number "
              "RETURNING seats.seat_number");
      statements.emplace_back(
          "sell_seats",
          "UPDATE seats SET is_sold = true WHERE section_id = $1 AND seat_number = ANY ($2::int[]) "
          "AND cart_id = $3 AND held_until > now() RETURNING seat_number, price_cents");
    }
    return statements;
  }

  RoundTripCounts GetRoundTripCounts() const override {
    return {.hold = uses_pipelines_ ? 2 : 4, .checkout = uses_pipelines_ ? 3 : 6};
  }

  std::vector<int> HoldSeats(TransactionContext& context, const Cart& cart, int64_t seat_count) override {
    ExecuteOrQueue(context, "begin");
    std::vector<int> seat_numbers = ReadSeatNumbers(ExecutePrepared(
        context, "claim_seats", {to_string(cart.section_id), to_string(seat_count), to_string(cart.id)}));
    if (!seat_numbers.empty()) {
      ExecuteOrQueue(context, "insert_cart",
                     {to_string(cart.id), to_string(cart.customer_id), to_string(cart.section_id),
                      to_string(seat_numbers.size())});
    }
    ExecutePrepared(context, "commit");
    return seat_numbers;
  }

  void CheckOut(TransactionContext& context, const Cart& cart, Checkout& checkout) override {
    const std::string section_id = to_string(cart.section_id);
    ExecuteOrQueue(context, "begin");
    const QueryResult seats =
        has_surrogate_keys_
            ? ExecutePrepared(context, "sell_seats", {to_string(cart.id)})
            : ExecutePrepared(context, "sell_seats",
                              {section_id, FormatArray(cart.seat_numbers), to_string(cart.id)});
    checkout.ticket_count = seats.GetRowCount();
    if (checkout.ticket_count > 0) {
      const std::string ticket_count = to_string(checkout.ticket_count);
      const std::string total_cents = to_string(checkout.ticket_count * seats.GetInteger(0, 1));
      checkout.order_id = ExecutePrepared(context, "insert_order",
                                          {to_string(cart.customer_id), section_id, ticket_count, total_cents,
                                           checkout.payment_reference})
                              .GetInteger();
      ExecuteOrQueue(context, "insert_tickets",
                     {to_string(checkout.order_id), section_id, checkout.payment_reference,
                      FormatArray(ReadSeatNumbers(seats))});
      ExecuteOrQueue(context, "count_sale", {section_id, ticket_count});
      checkout.is_commit_sent = true;
    }
    ExecutePrepared(context, "commit");
  }

 private:
  void ExecuteOrQueue(TransactionContext& context, const char* name,
                      std::initializer_list<std::string> parameters = {}) {
    if (uses_pipelines_) return context.connection.QueuePrepared(name, parameters);
    ExecutePrepared(context, name, parameters);
  }

  const bool uses_pipelines_;
  const bool has_surrogate_keys_;
};

}  // namespace

std::unique_ptr<Application> MakePreparedApplication(const std::string& style, NamedLatencies& latencies) {
  return std::make_unique<PreparedApplication>(style, latencies);
}

}  // namespace tusker::bench
