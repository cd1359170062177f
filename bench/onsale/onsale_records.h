// What the clients of an on-sale were told, and the figures and checks that follow from it.
#pragma once

#include "bench/onsale/application.h"
#include "bench/onsale/dataset.h"
#include "bench/report.h"

namespace tusker::bench {

// A checkout whose commit was sent. Only an acknowledged one is sure to have an id and a ticket count.
struct OrderRecord {
  enum class Outcome : uint8_t { kUnknown, kAcknowledged, kRefused };

  int64_t cart_id;
  int64_t id;
  int ticket_count;
  Outcome outcome;
};

struct OnSaleRecords {
  int64_t hold_count = 0;
  int64_t successful_hold_count = 0;
  int64_t checkout_count = 0;
  int64_t own_order_lookup_count = 0;
  std::vector<OrderRecord> orders;
  std::map<std::string, Histogram> latencies;  // Of statements, of whole transactions and of probes.

  void Merge(const OnSaleRecords& other);
};

// An order's payment reference names its cart, which identifies the order if its id never reached the client.
std::string MakePaymentReference(uint64_t random_number, int64_t cart_id);

void CheckOnSale(const std::string& url, const Dataset& dataset, const OnSaleRecords& records,
                 Report& report);

// The medians of a statement that does no work, and of one that only commits a row.
struct ProbedFloor {
  double read_ms = 0;
  double write_ms = 0;

  double GetWriteTransactionMs(int round_trip_count) const {
    return (round_trip_count - 1) * read_ms + write_ms;
  }
  nlohmann::ordered_json Describe(const RoundTripCounts& counts) const;
};

// Adds the floor that the probes found during the load, and the time above it.
void AddFloorFigures(const LoadResult& result, OnSaleRecords records, const RoundTripCounts& counts,
                     Report& report);

}  // namespace tusker::bench
