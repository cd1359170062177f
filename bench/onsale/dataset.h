// The ticketing database of the on-sale: past events that are sold out, and sections that have never been on
// sale.
#pragma once

#include <cstdint>
#include <string>

#include "bench/target.h"

namespace tusker::bench {

inline constexpr int kSeatsPerSection = 500;
inline constexpr int kSectionsPerEvent = 20;
inline constexpr int kTicketsPerPastOrder = 4;
inline constexpr int kOrdersPerPastSection = kSeatsPerSection / kTicketsPerPastOrder;

// Both ids are included.
struct IdRange {
  int64_t first_id;
  int64_t last_id;
};

struct DatasetShape {
  int64_t customer_count = 0;
  int64_t past_section_count = 0;
  int64_t min_new_section_count = 0;
  // The hot set: the sections on sale, and a range each of the customers and of the past orders.
  int on_sale_section_count = 0;
  int64_t hot_customer_count = 0;
  int64_t hot_order_count = 0;
  // Every transaction reads its buyer's account, and the hot orders are those of the hot customers.
  bool reads_buyers = false;
  // Seats have an id as their primary key, and three secondary indexes.
  bool has_surrogate_keys = false;
  bool declares_counter = false;  // For sections.sold. Only Tusker has counter columns.

  // Full scale is 4 GB with a hot set of 300 MB. A nonzero `data_bytes` scales its cold rows.
  static DatasetShape ForScale(bool is_full_scale, int64_t data_bytes = 0);
  static DatasetShape ForOptions(const BenchOptions& options);
  int64_t GetPastOrderCount() const { return past_section_count * kOrdersPerPastSection; }
  IdRange GetHotCustomerIds() const;
  IdRange GetHotOrderIds() const;
};

// Where the rows of this run begin, in a database that earlier runs may have used.
struct Dataset {
  DatasetShape shape;
  int64_t first_new_section_id = 0;
  int64_t last_section_id = 0;
  int64_t last_cart_id = 0;
  int64_t last_order_id = 0;
};

std::string MakeEmailAddress(int64_t customer_id);

// Creates and loads the tables unless an earlier run did, and adds enough unsold sections for
// `transaction_count`.
Dataset PrepareDataset(const std::string& url, const DatasetShape& shape, double transaction_count);

// Queries that read the hot set of the dataset, for a schedule's prewarming.
std::string MakePrewarmSql(const Dataset& dataset);

}  // namespace tusker::bench
