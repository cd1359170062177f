// Holds and checkouts as PL/pgSQL functions, so that each is one round trip and its commit.
#include <absl/strings/str_replace.h>

#include "bench/onsale/application.h"

namespace tusker::bench {
namespace {

using std::to_string;

constexpr char kFunctions[] = R"(
CREATE OR REPLACE FUNCTION hold_seats(in_cart_id bigint, in_customer_id bigint, in_section_id int, in_seat_count int)
RETURNS int[] LANGUAGE plpgsql AS $$
DECLARE
  held int[];
BEGIN
  SELECT array_agg(seat_number) INTO held FROM (
    SELECT seat_number FROM seats
    WHERE section_id = in_section_id AND NOT is_sold AND (held_until IS NULL OR held_until < now())
    ORDER BY seat_number LIMIT in_seat_count FOR UPDATE SKIP LOCKED) AS free;
  IF held IS NULL THEN
    RETURN '{}';
  END IF;
  UPDATE seats SET cart_id = in_cart_id, held_until = HOLD_EXPIRY
    WHERE section_id = in_section_id AND seat_number = ANY (held);
  INSERT INTO carts VALUES (in_cart_id, in_customer_id, in_section_id, cardinality(held), HOLD_EXPIRY);
  RETURN held;
END $$;

CREATE OR REPLACE FUNCTION check_out(
  in_cart_id bigint, in_customer_id bigint, in_section_id int, in_seat_numbers int[], in_reference text,
  OUT new_order_id bigint, OUT sold_count int)
LANGUAGE plpgsql AS $$
DECLARE
  sold_seats int[];
  sold_cents bigint;
BEGIN
  WITH updated AS (
    UPDATE seats SET is_sold = true
    WHERE section_id = in_section_id AND seat_number = ANY (in_seat_numbers) AND cart_id = in_cart_id
      AND held_until > now()
    RETURNING seat_number, price_cents)
  SELECT array_agg(seat_number), count(*), sum(price_cents) INTO sold_seats, sold_count, sold_cents FROM updated;
  IF sold_count = 0 THEN
    RETURN;
  END IF;
  INSERT INTO orders (customer_id, section_id, ticket_count, total_cents, payment_reference)
    VALUES (in_customer_id, in_section_id, sold_count, sold_cents, in_reference) RETURNING id INTO new_order_id;
  INSERT INTO tickets
    SELECT new_order_id, seat_number, in_section_id, in_reference || seat_number FROM unnest(sold_seats) AS seat_number;
  UPDATE sections SET sold = sold + sold_count WHERE id = in_section_id;
END $$;
)";

class FunctionApplication final : public Application {
 public:
  using Application::Application;

  void CreateSchemaObjects(Connection& connection) const override {
    connection.Execute(absl::StrReplaceAll(kFunctions, {{"HOLD_EXPIRY", FormatHoldExpiry()}}));
  }

  NamedStatements ListStatements() const override {
    NamedStatements statements = ListReadStatements();
    statements.emplace_back("hold_seats", "SELECT * FROM unnest(hold_seats($1, $2, $3, $4))");
    statements.emplace_back("check_out", "SELECT * FROM check_out($1, $2, $3, $4, $5)");
    return statements;
  }

  RoundTripCounts GetRoundTripCounts() const override { return {}; }

  std::vector<int> HoldSeats(TransactionContext& context, const Cart& cart, int64_t seat_count) override {
    return ReadSeatNumbers(ExecutePrepared(context, "hold_seats",
                                           {to_string(cart.id), to_string(cart.customer_id),
                                            to_string(cart.section_id), to_string(seat_count)}));
  }

  void CheckOut(TransactionContext& context, const Cart& cart, Checkout& checkout) override {
    checkout.is_commit_sent = true;
    const QueryResult order =
        ExecutePrepared(context, "check_out",
                        {to_string(cart.id), to_string(cart.customer_id), to_string(cart.section_id),
                         FormatArray(cart.seat_numbers), checkout.payment_reference});
    checkout.order_id = order.GetInteger(0, 0);
    checkout.ticket_count = static_cast<int>(order.GetInteger(0, 1));
  }
};

}  // namespace

std::unique_ptr<Application> MakeFunctionApplication(NamedLatencies& latencies) {
  return std::make_unique<FunctionApplication>(latencies);
}

}  // namespace tusker::bench
