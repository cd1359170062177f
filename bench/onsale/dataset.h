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

struct DatasetShape {
  int64_t customer_count = 0;
  int64_t past_section_count = 0;
  int64_t min_new_section_count = 0;
  // The hot set: the sections on sale, the newest customers and the newest past orders.
  int on_sale_section_count = 0;
  int64_t hot_customer_count = 0;
  int64_t hot_order_count = 0;
  // Seats have an id as their primary key, and three secondary indexes.
  bool has_surrogate_keys = false;
  bool declares_counter = false;  // For sections.sold. Only Tusker has counter columns.

  // Full scale is 4 GB with a hot set of 300 MB. A nonzero `data_bytes` scales its cold rows.
  static DatasetShape ForScale(bool is_full_scale, int64_t data_bytes = 0);
  static DatasetShape ForOptions(const BenchOptions& options);
  int64_t GetPastOrderCount() const { return past_section_count * kOrdersPerPastSection; }
};

// Where the rows of this run begin, in a database that earlier runs may have used.
struct Dataset {
  DatasetShape shape;
  int64_t first_new_section_id = 0;
  int64_t last_section_id = 0;
  int64_t last_cart_id = 0;
  int64_t last_order_id = 0;
};

// Creates and loads the tables unless an earlier run did, and adds enough unsold sections for
// `transaction_count`.
Dataset PrepareDataset(const std::string& url, const DatasetShape& shape, double transaction_count);

// Queries that read the hot set of the dataset, for a schedule's prewarming.
std::string MakePrewarmSql(const Dataset& dataset);

}  // namespace tusker::bench
