#include "bench/onsale/onsale_workload.h"

#include <fmt/core.h>

#include <set>

#include "io/fiber.h"

namespace tusker::bench {
namespace {

using enum OrderRecord::Outcome;

constexpr double kZipfExponent = 0.8;
constexpr double kColdAccessProbability = 0.01;
constexpr int kSeatMapRowCount = 50;
constexpr int kSearchRowCount = 200;
constexpr int kMaxSeatsPerHold = 6;
// A cart that has not been checked out by then is abandoned, and its hold expires.
constexpr int64_t kAbandonDelayNs = 2 * kSecond;
constexpr int kIdleProbeCount = 25;
constexpr char kProbeRead[] = "SELECT 1";
constexpr char kProbeWrite[] = "INSERT INTO onsale_probes VALUES (1)";

bool IsHoldUnexpired(int64_t hold_start_ns) {
  return io::GetMonotonicNs() - hold_start_ns < (kHoldSeconds - 1) * kSecond;
}

// Uniform over `hot_ids`, except for the cold accesses, which are uniform over all ids up to `last_id`.
int64_t DrawId(TransactionContext& context, int64_t last_id, IdRange hot_ids) {
  return context.DrawChance(kColdAccessProbability) ? context.DrawUniform(1, last_id)
                                                    : context.DrawUniform(hot_ids.first_id, hot_ids.last_id);
}

int64_t DrawCustomerId(TransactionContext& context, const DatasetShape& shape) {
  return DrawId(context, shape.customer_count, shape.GetHotCustomerIds());
}

// For each new section, the one that takes its rank when it sells out, or zero. The sections are assigned in
// the order in which the ranks are expected to need one. That depends on no event of the run, so all client
// machines compete for the same sections without communicating.
std::vector<int64_t> PlanSuccessors(const Dataset& dataset, const std::vector<double>& rank_probabilities) {
  struct SellOut {
    double expected_time;
    int64_t section_id;
    double duration;
    auto operator<=>(const SellOut&) const = default;
  };
  std::set<SellOut> sell_outs;
  int64_t next_id = dataset.first_new_section_id;
  for (const double probability : rank_probabilities)
    sell_outs.insert({1 / probability, next_id++, 1 / probability});
  std::vector<int64_t> successor_ids(dataset.last_section_id - dataset.first_new_section_id + 1);
  for (; next_id <= dataset.last_section_id; ++next_id) {
    const SellOut first = sell_outs.extract(sell_outs.begin()).value();
    successor_ids[first.section_id - dataset.first_new_section_id] = next_id;
    sell_outs.insert({first.expected_time + first.duration, next_id, first.duration});
  }
  return successor_ids;
}

double MeasureMedianMs(Connection& connection, const std::string& sql) {
  Histogram latencies;
  for (int index = 0; index < kIdleProbeCount; ++index) {
    const int64_t start_ns = io::GetMonotonicNs();
    connection.Execute(sql);
    latencies.Add(io::GetMonotonicNs() - start_ns);
  }
  return latencies.GetQuantileMs(0.5);
}

}  // namespace

OnSaleWorkload::OnSaleWorkload(const Dataset& dataset, double transaction_count, const std::string& style)
    : dataset_(dataset),
      style_(style),
      is_search_(style == "search"),
      application_(MakeApplication(style, latencies_)),
      on_sale_section_ids_(dataset.shape.on_sale_section_count),
      latest_holds_(dataset.last_section_id + 1),
      orders_(static_cast<size_t>(transaction_count) + 10000),
      popularity_(MakeZipfDistribution(dataset.shape.on_sale_section_count, kZipfExponent)),
      successor_ids_(PlanSuccessors(dataset, popularity_.probabilities())) {
  if (dataset.shape.reads_buyers) application_->EnableBuyerReads();
  for (int rank = 0; rank < dataset.shape.on_sale_section_count; ++rank)
    on_sale_section_ids_[rank] = dataset.first_new_section_id + rank;
}

void OnSaleWorkload::PrepareDatabase(const std::string& url) {
  Connection connection(url);
  application_->CreateSchemaObjects(connection);
  idle_floor_ = {MeasureMedianMs(connection, kProbeRead), MeasureMedianMs(connection, kProbeWrite)};
}

void OnSaleWorkload::SetMachine(int machine_index, int machine_count) {
  machine_index_ = machine_index;
  machine_count_ = machine_count;
}

NamedStatements OnSaleWorkload::ListStatements() const {
  NamedStatements statements = application_->ListStatements();
  statements.insert(statements.end(), {{"probe_read", kProbeRead}, {"probe_write", kProbeWrite}});
  return statements;
}

OnSaleWorkload::TransactionKind OnSaleWorkload::DrawKind(TransactionContext& context) const {
  if (is_search_) {
    context.is_write = context.DrawChance(0.04);
    if (!context.is_write) return TransactionKind::kSeatMap;
    return context.DrawChance(0.6) ? TransactionKind::kHold : TransactionKind::kCheckout;
  }
  const int64_t percentile = context.DrawUniform(0, 99);
  context.is_write = percentile >= 75;
  if (percentile < 60) return TransactionKind::kSeatMap;
  if (percentile < 75) return TransactionKind::kOrderLookup;
  return percentile < 90 ? TransactionKind::kHold : TransactionKind::kCheckout;
}

void OnSaleWorkload::RunTransaction(TransactionContext& context) {
  switch (DrawKind(context)) {
    case TransactionKind::kSeatMap:
      return ShowSeatMap(context);
    case TransactionKind::kOrderLookup:
      return LookUpOrder(context);
    case TransactionKind::kHold:
      return HoldSeats(context);
    case TransactionKind::kCheckout:
      return CheckOut(context);
  }
}

void OnSaleWorkload::RunProbe(TransactionContext& context) {
  const RoundTripCounts counts = application_->GetRoundTripCounts();
  const int counts_by_kind[] = {counts.seat_map, counts.order_lookup, counts.hold, counts.checkout};
  for (int remaining_count = counts_by_kind[static_cast<int>(DrawKind(context))]; remaining_count > 0;
       --remaining_count) {
    const char* const name = context.is_write && remaining_count == 1 ? "probe_write" : "probe_read";
    latencies_.Measure(context, name, [&] { return context.connection.ExecutePrepared(name); });
  }
}

void OnSaleWorkload::ShowSeatMap(TransactionContext& context) {
  const int64_t section_id = context.DrawChance(kColdAccessProbability)
                                 ? context.DrawUniform(1, dataset_.last_section_id)
                                 : on_sale_section_ids_[popularity_(context.random)].load();
  const int row_count = is_search_ ? kSearchRowCount : kSeatMapRowCount;
  // A search covers the seat of the section's latest hold, which any session may have made.
  const LatestHold hold = is_search_ ? latest_holds_[section_id].load() : LatestHold{};
  const int64_t held_seat = hold.seat_number;
  const int64_t first_seat = held_seat != 0
                                 ? std::clamp<int64_t>(held_seat - context.DrawUniform(0, row_count - 1), 1,
                                                       kSeatsPerSection - row_count + 1)
                                 : context.DrawUniform(0, kSeatsPerSection / row_count - 1) * row_count + 1;
  const int64_t last_seat = first_seat + row_count - 1;
  const QueryResult seats = dataset_.shape.reads_buyers
                                ? application_->ReadSeatMapAsBuyer(context, section_id, first_seat, last_seat,
                                                                   DrawCustomerId(context, dataset_.shape))
                                : application_->ReadSeatMap(context, section_id, first_seat, last_seat);
  if (seats.GetRowCount() != row_count || seats.GetInteger(0) != first_seat ||
      seats.GetInteger(row_count - 1) != last_seat) {
    throw WrongAnswer(fmt::format("the map of section {} from seat {} has {} rows", section_id, first_seat,
                                  seats.GetRowCount()));
  }
  if (held_seat == 0 || !IsHoldUnexpired(hold.start_ms * kMillisecond)) return;
  ++counters_->freshness_check_count;
  if (*seats.GetText(static_cast<int>(held_seat - first_seat), 3) != 't')
    throw WrongAnswer(fmt::format("stale read: seat {} of section {} is free after its hold was acknowledged",
                                  held_seat, section_id));
}

void OnSaleWorkload::LookUpOrder(TransactionContext& context) {
  const auto own_order = unread_orders_.extract(context.session_index);
  counters_->own_order_lookup_count += !own_order.empty();
  const OrderRecord order = !own_order.empty()
                                ? own_order.mapped()
                                : OrderRecord{.id = DrawId(context, dataset_.shape.GetPastOrderCount(),
                                                           dataset_.shape.GetHotOrderIds()),
                                              .ticket_count = kTicketsPerPastOrder};
  const OrderContents contents = application_->ReadOrder(context, order.id);
  if (contents.ticket_row_count != order.ticket_count ||
      contents.recorded_ticket_count != order.ticket_count) {
    throw WrongAnswer(fmt::format("{} order {} has {} tickets instead of {}",
                                  own_order.empty() ? "past" : "the session's own", order.id,
                                  contents.ticket_row_count, order.ticket_count));
  }
}

void OnSaleWorkload::HoldSeats(TransactionContext& context) {
  std::atomic<int64_t>& on_sale_id = on_sale_section_ids_[popularity_(context.random)];
  Cart cart{.id = dataset_.last_cart_id + 1 + counters_->cart_id_count++ * machine_count_ + machine_index_,
            .customer_id = DrawCustomerId(context, dataset_.shape),
            .section_id = on_sale_id,
            .hold_start_ns = io::GetMonotonicNs()};
  const int64_t requested_count = context.DrawUniform(1, kMaxSeatsPerHold);
  cart.seat_numbers = latencies_.Measure(
      context, "whole_hold", [&] { return application_->HoldSeats(context, cart, requested_count); });
  ++counters_->hold_count;
  const int64_t seat_count = std::ssize(cart.seat_numbers);
  if (seat_count > requested_count)
    throw WrongAnswer(fmt::format("a hold of {} seats got {}", requested_count, seat_count));
  if (const int64_t successor_id = successor_ids_[cart.section_id - dataset_.first_new_section_id];
      seat_count < requested_count && successor_id != 0) {
    // The section has sold out, so a new one takes its rank.
    int64_t expected_id = cart.section_id;
    on_sale_id.compare_exchange_strong(expected_id, successor_id);
  }
  if (seat_count == 0) return;
  ++counters_->successful_hold_count;
  if (is_search_) latest_holds_[cart.section_id] = {cart.hold_start_ns / kMillisecond, cart.seat_numbers[0]};
  carts_.push_back(std::move(cart));
}

Cart OnSaleWorkload::TakeCart() {
  while (carts_.size() > 1 && io::GetMonotonicNs() - carts_.front().hold_start_ns > kAbandonDelayNs)
    carts_.pop_front();
  if (carts_.empty()) return {};
  Cart cart = std::move(carts_.front());
  carts_.pop_front();
  return cart;
}

void OnSaleWorkload::CheckOut(TransactionContext& context) {
  const Cart cart = TakeCart();
  Checkout checkout{MakePaymentReference(context.random(), cart.id)};
  const auto record_order = [&](OrderRecord::Outcome outcome) {
    return orders_[counters_->order_count++] = {cart.id, checkout.order_id, checkout.ticket_count, outcome};
  };
  try {
    latencies_.Measure(context, "whole_checkout", [&] {
      application_->CheckOut(context, cart, checkout);
      return checkout.order_id;
    });
  } catch (const SqlError& error) {
    if (checkout.is_commit_sent) record_order(error.IsOutcomeUnknown() ? kUnknown : kRefused);
    throw;
  }
  ++counters_->checkout_count;
  if (checkout.ticket_count > 0) unread_orders_[context.session_index] = record_order(kAcknowledged);
  if (checkout.ticket_count != std::ssize(cart.seat_numbers) && IsHoldUnexpired(cart.hold_start_ns)) {
    throw WrongAnswer(fmt::format("cart {} holds {} seats instead of {}", cart.id, checkout.ticket_count,
                                  cart.seat_numbers.size()));
  }
}

OnSaleRecords OnSaleWorkload::CollectRecords() const {
  OnSaleRecords records{counters_->hold_count,
                        counters_->successful_hold_count,
                        counters_->checkout_count,
                        counters_->own_order_lookup_count,
                        {&orders_[0], &orders_[counters_->order_count]},
                        latencies_.MergeProcesses()};
  records.Merge(other_machines_);
  return records;
}

void OnSaleWorkload::AddLatencyFigures(const LoadResult& result, Report& report) const {
  OnSaleRecords records = CollectRecords();
  for (const auto& [name, latencies] : records.latencies) report.AddLatencies(name, latencies);
  const RoundTripCounts counts = application_->GetRoundTripCounts();
  AddFloorFigures(result, std::move(records), counts, report);
  if (idle_floor_) report.AddFigure("idle_floor", idle_floor_->Describe(counts));
}

void OnSaleWorkload::CheckResults(const std::string& url, Report& report) const {
  if (is_search_) report.AddFigure("searches_checked_for_staleness", counters_->freshness_check_count.load());
  CheckOnSale(url, dataset_, CollectRecords(), report);
}

}  // namespace tusker::bench
