#include "bench/onsale/dataset.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <future>
#include <vector>

#include "bench/load/connection.h"
#include "common/checksum.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::bench {
namespace {

constexpr int kVenueCount = 500;
// 15% of the transactions hold 3.5 seats on average. The rest is slack for the seats that a replaced section
// has left.
constexpr double kSeatsPerTransaction = 0.15 * 3.5 * 1.2;

// Measured with pg_relation_size. An order includes its index entry and its tickets.
constexpr int64_t kBytesPerCustomer = 194;
constexpr int64_t kBytesPerPastOrder = 391;
constexpr int64_t kBytesPerSection = 82 * kSeatsPerSection;
// Past order N belongs to a customer whose id is near this times N, modulo the number of customers.
constexpr int64_t kCustomersPerPastOrder = 2;

constexpr char kSchema[] = R"(
CREATE TABLE venues (id int PRIMARY KEY, name text NOT NULL, city text NOT NULL);
CREATE TABLE events (id int PRIMARY KEY, venue_id int NOT NULL, name text NOT NULL, starts_at timestamptz NOT NULL);
CREATE TABLE sections (
  id int PRIMARY KEY, event_id int NOT NULL, name text NOT NULL, capacity int NOT NULL,
  sold int NOT NULL CHECK (sold <= capacity));
CREATE TABLE seats (
  section_id int, seat_number int, price_cents int NOT NULL, is_sold bool NOT NULL, cart_id bigint,
  held_until timestamptz, label text NOT NULL, notes text NOT NULL, PRIMARY KEY (section_id, seat_number));
CREATE TABLE customers (
  id bigint PRIMARY KEY, name text NOT NULL, email text NOT NULL, address text NOT NULL, password_hash text NOT NULL,
  created_at timestamptz NOT NULL);
CREATE TABLE carts (
  id bigint PRIMARY KEY, customer_id bigint NOT NULL, section_id int NOT NULL, seat_count int NOT NULL,
  expires_at timestamptz NOT NULL);
CREATE TABLE orders (
  id bigserial PRIMARY KEY, customer_id bigint NOT NULL, section_id int NOT NULL, ticket_count int NOT NULL,
  total_cents bigint NOT NULL, payment_reference text NOT NULL, created_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE tickets (
  order_id bigint, seat_number int, section_id int NOT NULL, barcode text NOT NULL, PRIMARY KEY (order_id, seat_number));
)";

// Nothing but the workload's locking keeps a seat from being sold twice, so the final check can fail.
constexpr const char* kConstraints[] = {
    "CREATE INDEX orders_by_customer ON orders (customer_id)",
    "ALTER TABLE events ADD FOREIGN KEY (venue_id) REFERENCES venues",
    "ALTER TABLE sections ADD FOREIGN KEY (event_id) REFERENCES events",
    "ALTER TABLE seats ADD FOREIGN KEY (section_id) REFERENCES sections",
    "ALTER TABLE carts ADD FOREIGN KEY (customer_id) REFERENCES customers",
    "ALTER TABLE carts ADD FOREIGN KEY (section_id) REFERENCES sections",
    "ALTER TABLE orders ADD FOREIGN KEY (customer_id) REFERENCES customers",
    "ALTER TABLE orders ADD FOREIGN KEY (section_id) REFERENCES sections",
    "ALTER TABLE tickets ADD FOREIGN KEY (order_id) REFERENCES orders",
    ("ALTER TABLE tickets ADD FOREIGN KEY (section_id, seat_number) "
     "REFERENCES seats (section_id, seat_number)")};

// The seats of --style surrogate-keys.
constexpr char kSurrogateKeySchema[] = R"(
DROP TABLE seats;
CREATE TABLE seats (
  id bigint PRIMARY KEY, section_id int NOT NULL, seat_number int NOT NULL, price_cents int NOT NULL,
  is_sold bool NOT NULL, cart_id bigint, held_until timestamptz, label text NOT NULL, notes text NOT NULL,
  UNIQUE (section_id, seat_number));
CREATE INDEX unsold_seats ON seats (section_id, id) WHERE NOT is_sold;
CREATE INDEX seats_by_cart ON seats (cart_id) WHERE cart_id IS NOT NULL;
)";

using RowWriter = std::function<void(int64_t, std::string&)>;

int GetPriceCents(int64_t section_id) {
  return 2500 + 500 * static_cast<int>(section_id % kSectionsPerEvent);
}

void AppendVenue(int64_t id, std::string& output) {
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{0}\tArena {0}\tCity {1}\n"), id, id % 80);
}

void AppendEvent(int64_t id, std::string& output) {
  fmt::format_to(std::back_inserter(output),
                 FMT_COMPILE("{0}\t{1}\tConcert {0}\t2027-{2:02}-{3:02} 20:00+00\n"), id,
                 id % kVenueCount + 1, id % 12 + 1, id % 28 + 1);
}

void AppendSection(int64_t id, bool is_sold_out, std::string& output) {
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}\t{}\tSection {}\t{}\t{}\n"), id,
                 (id - 1) / kSectionsPerEvent + 1, (id - 1) % kSectionsPerEvent + 101, kSeatsPerSection,
                 is_sold_out ? kSeatsPerSection : 0);
}

void AppendSeats(int64_t section_id, const DatasetShape& shape, std::string& output) {
  const bool is_sold_out = section_id <= shape.past_section_count;
  for (int seat = 0; seat < kSeatsPerSection; ++seat) {
    if (shape.has_surrogate_keys) output += fmt::format("{}\t", section_id * kSeatsPerSection + seat);
    fmt::format_to(std::back_inserter(output),
                   FMT_COMPILE("{}\t{}\t{}\t{}\t\\N\t\\N\tRow {}, seat {}\tGate {}, stairs {}, clear view\n"),
                   section_id, seat + 1, GetPriceCents(section_id), is_sold_out ? 't' : 'f', seat / 25 + 1,
                   seat % 25 + 1, section_id % 12 + 1, seat % 4 + 1);
  }
}

void AppendCustomer(int64_t id, std::string& output) {
  const uint64_t hash = HashInteger(id);
  fmt::format_to(
      std::back_inserter(output),
      FMT_COMPILE("{0}\tCustomer {0}\tcustomer{0}@example.com\t{1} Example Street, {2:05} City {3}\t"
                  "{4:016x}{5:016x}{6:016x}{4:016x}\t2026-{7:02}-{8:02} 12:00+00\n"),
      id, hash % 900 + 1, hash % 99991, hash % 80, hash, HashInteger(hash), HashInteger(~hash), id % 12 + 1,
      id % 28 + 1);
}

void AppendOrder(int64_t id, int64_t customer_count, std::string& output) {
  const int64_t section_id = (id - 1) / kOrdersPerPastSection + 1;
  // Customers buy soon after they sign up, so ids correlate.
  const int64_t customer_id =
      (kCustomersPerPastOrder * id + static_cast<int64_t>(HashInteger(id) % 5000)) % customer_count + 1;
  fmt::format_to(std::back_inserter(output),
                 FMT_COMPILE("{}\t{}\t{}\t{}\t{}\tpayment-{:016x}\t2026-06-01 10:00+00\n"), id, customer_id,
                 section_id, kTicketsPerPastOrder, kTicketsPerPastOrder * GetPriceCents(section_id),
                 HashInteger(id));
}

void AppendTickets(int64_t order_id, std::string& output) {
  for (int ticket = 0; ticket < kTicketsPerPastOrder; ++ticket) {
    const int64_t index = (order_id - 1) * kTicketsPerPastOrder + ticket;
    fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}\t{}\t{}\t{:016x}{:016x}\n"), order_id,
                   index % kSeatsPerSection + 1, index / kSeatsPerSection + 1, HashInteger(index),
                   HashInteger(~index));
  }
}

void CopyTable(Connection& connection, const std::string& table, int64_t first_id, int64_t last_id,
               const RowWriter& append_row) {
  connection.CopyRows("COPY " + table + " FROM STDIN", first_id, last_id, append_row);
}

// Both ids are at the ends of events.
void AddSections(Connection& connection, const DatasetShape& shape, int64_t old_last_id, int64_t last_id) {
  connection.Execute("BEGIN");
  CopyTable(connection, "events", old_last_id / kSectionsPerEvent + 1, last_id / kSectionsPerEvent,
            AppendEvent);
  CopyTable(connection, "sections", old_last_id + 1, last_id, [&](int64_t id, std::string& output) {
    AppendSection(id, id <= shape.past_section_count, output);
  });
  CopyTable(connection, "seats", old_last_id + 1, last_id,
            [&](int64_t id, std::string& output) { AppendSeats(id, shape, output); });
  connection.Execute("COMMIT");
}

void LoadTables(const std::string& url, const DatasetShape& shape, int64_t last_section_id) {
  Connection connection(url);
  connection.Execute(kSchema);
  if (shape.has_surrogate_keys) connection.Execute(kSurrogateKeySchema);
  std::vector<std::future<void>> loads;
  const auto start_load = [&](const char* table, int64_t row_count, RowWriter append_row) {
    loads.push_back(std::async(std::launch::async, [=] {
      Connection load_connection(url);
      CopyTable(load_connection, table, 1, row_count, append_row);
    }));
  };
  start_load("venues", kVenueCount, AppendVenue);
  start_load("customers", shape.customer_count, AppendCustomer);
  start_load("orders", shape.GetPastOrderCount(),
             [&](int64_t id, std::string& output) { AppendOrder(id, shape.customer_count, output); });
  start_load("tickets", shape.GetPastOrderCount(), AppendTickets);
  AddSections(connection, shape, 0, last_section_id);
  for (std::future<void>& load : loads) load.get();

  connection.Execute(fmt::format("SELECT setval('orders_id_seq', {})", shape.GetPastOrderCount()));
  for (const char* statement : kConstraints) connection.Execute(statement);
  connection.Execute("VACUUM ANALYZE");
  // Created last: it marks a finished load.
  connection.Execute(
      fmt::format("CREATE TABLE onsale_dataset (customer_count bigint, past_section_count bigint); "
                  "INSERT INTO onsale_dataset VALUES ({}, {})",
                  shape.customer_count, shape.past_section_count));
}

bool IsLoaded(Connection& connection, const DatasetShape& shape) {
  try {
    const QueryResult loaded = connection.Execute("SELECT * FROM onsale_dataset");
    const bool has_surrogate_keys =
        PQfnumber(connection.Execute("SELECT * FROM seats LIMIT 0").Get(), "id") >= 0;
    if (PQnfields(loaded.Get()) == 2 && has_surrogate_keys == shape.has_surrogate_keys &&
        loaded.GetInteger(0, 0) == shape.customer_count &&
        loaded.GetInteger(0, 1) == shape.past_section_count) {
      return true;
    }
  } catch (const SqlError& error) {
    if (error.sqlstate == "42P01") return false;
    throw;
  }
  throw std::runtime_error(
      "the database was loaded at another --scale, with the schema of another --style, or by another "
      "version");
}

void DeclareCounter(Connection& connection, bool is_counter) {
  try {
    connection.Execute(fmt::format("ALTER TABLE sections ALTER COLUMN sold {}",
                                   is_counter ? "SET (counter = true)" : "RESET (counter)"));
  } catch (const SqlError& error) {
    // A server without counter columns has none to reset.
    if (is_counter || error.sqlstate != "0A000") throw;
  }
}

// Fills `hot_bytes` with the sections on sale, the first customers, and their orders.
void ChooseBuyers(int64_t hot_bytes, DatasetShape& shape) {
  const int64_t seat_bytes = shape.on_sale_section_count * kBytesPerSection;
  const int64_t max_bytes =
      seat_bytes + shape.customer_count * kBytesPerCustomer + shape.GetPastOrderCount() * kBytesPerPastOrder;
  if (hot_bytes < seat_bytes + kMiB || hot_bytes > max_bytes) {
    throw std::runtime_error(fmt::format("--hot-mib must be from {} to {} at this --scale and --data-mib",
                                         seat_bytes / kMiB + 2, max_bytes / kMiB));
  }
  const int64_t buyer_bytes = hot_bytes - seat_bytes;
  shape.reads_buyers = true;
  shape.hot_customer_count = std::min(
      shape.customer_count, buyer_bytes / (kBytesPerCustomer + kBytesPerPastOrder / kCustomersPerPastOrder));
  shape.hot_order_count =
      std::min(shape.GetPastOrderCount(),
               (buyer_bytes - shape.hot_customer_count * kBytesPerCustomer) / kBytesPerPastOrder);
}

}  // namespace

std::string MakeEmailAddress(int64_t customer_id) {
  return fmt::format("customer{}@example.com", customer_id);
}

IdRange DatasetShape::GetHotCustomerIds() const {
  const int64_t last_id = reads_buyers ? hot_customer_count : customer_count;
  return {last_id - hot_customer_count + 1, last_id};
}

IdRange DatasetShape::GetHotOrderIds() const {
  const int64_t last_id = reads_buyers ? hot_order_count : GetPastOrderCount();
  return {last_id - hot_order_count + 1, last_id};
}

DatasetShape DatasetShape::ForScale(bool is_full_scale, int64_t data_bytes) {
  if (data_bytes != 0 && data_bytes < 768 * kMiB)
    throw std::runtime_error("--data-mib must be at least 768, except with --style random-keys");
  const auto scale = [&](int64_t count) {
    return data_bytes == 0 ? count : count * data_bytes / (4 * kGiB) / kSectionsPerEvent * kSectionsPerEvent;
  };
  if (is_full_scale) return {scale(5'000'000), scale(26'000), scale(14'000), 2'000, 450'000, 280'000};
  return {200'000, 600, 600, 400, 90'000, 56'000};
}

DatasetShape DatasetShape::ForOptions(const BenchOptions& options) {
  if (options.style == "random-keys")
    throw std::runtime_error("only the scenario onsale has --style random-keys");
  DatasetShape shape = ForScale(options.is_full_scale, options.data_bytes);
  shape.has_surrogate_keys = options.style == "surrogate-keys";
  shape.declares_counter = options.declares_counter;
  if (options.hot_bytes > 0) ChooseBuyers(options.hot_bytes, shape);
  return shape;
}

Dataset PrepareDataset(const std::string& url, const DatasetShape& shape, double transaction_count) {
  const int64_t needed_count =
      shape.on_sale_section_count + std::llround(transaction_count * kSeatsPerTransaction / kSeatsPerSection);
  const auto round_up = [](int64_t id) { return (id / kSectionsPerEvent + 1) * kSectionsPerEvent; };
  Connection connection(url);
  if (!IsLoaded(connection, shape)) {
    fmt::print(stderr, "Loading the ticketing data.\n");
    const int64_t start_ns = io::GetMonotonicNs();
    LoadTables(url, shape,
               round_up(shape.past_section_count + std::max(shape.min_new_section_count, needed_count)));
    fmt::print(stderr, "Loaded in {:.1f} s.\n",
               static_cast<double>(io::GetMonotonicNs() - start_ns) / kSecond);
  }
  connection.Execute("CREATE TABLE IF NOT EXISTS onsale_probes (value int)");
  DeclareCounter(connection, shape.declares_counter);
  const auto get_maximum = [&](const char* column, const char* table) {
    return connection.Execute(fmt::format("SELECT coalesce(max({}), 0) FROM {}", column, table)).GetInteger();
  };
  Dataset dataset{
      .shape = shape,
      .first_new_section_id = std::max(shape.past_section_count, get_maximum("section_id", "carts")) + 1,
      .last_section_id = get_maximum("id", "sections"),
      .last_cart_id = get_maximum("id", "carts"),
      .last_order_id = get_maximum("id", "orders")};
  if (const int64_t last_id = round_up(dataset.first_new_section_id + needed_count);
      last_id > dataset.last_section_id) {
    fmt::print(stderr, "Adding {} sections.\n", last_id - dataset.last_section_id);
    AddSections(connection, shape, std::exchange(dataset.last_section_id, last_id), last_id);
  }
  return dataset;
}

std::string MakePrewarmSql(const Dataset& dataset) {
  const DatasetShape& shape = dataset.shape;
  const IdRange customers = shape.GetHotCustomerIds();
  const IdRange orders = shape.GetHotOrderIds();
  return fmt::format(
      "SELECT count(label) FROM seats WHERE section_id BETWEEN {0} AND {1};\n"
      "SELECT count(name) FROM sections;\n"
      "SELECT count(name) FROM events;\n"
      "SELECT count(name) FROM customers WHERE id BETWEEN {2} AND {5};\n"
      "SELECT count(*) FROM orders WHERE customer_id BETWEEN {2} AND {5};\n"
      "SELECT count(total_cents) FROM orders WHERE id BETWEEN {3} AND {4};\n"
      "SELECT count(barcode) FROM tickets WHERE order_id BETWEEN {3} AND {4};\n",
      dataset.first_new_section_id, dataset.first_new_section_id + shape.on_sale_section_count,
      customers.first_id, orders.first_id, orders.last_id, customers.last_id);
}

}  // namespace tusker::bench
