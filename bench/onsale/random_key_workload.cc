#include "bench/onsale/random_key_workload.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include "bench/load/named_latencies.h"
#include "common/checksum.h"

namespace tusker::bench {
namespace {

using std::to_string;

constexpr int kDocumentBytes = 500;
// A row and its five index entries, with the free space of their pages.
constexpr int64_t kPageBytesPerRow = 1264;
constexpr int kSampledRowCount = 200;

// A row's first four keys follow from its number. The other two, and its document, follow from the seed that
// its last write stored.
enum KeyColumn : uint8_t { kId, kSeatId, kOrderId, kPaymentId, kCustomerId, kBarcode, kKeyColumnCount };
constexpr const char* kKeyColumnNames[] = {"id",         "seat_id",     "order_id",
                                           "payment_id", "customer_id", "barcode"};
constexpr const char* kLookupNames[] = {"lookup_by_id", "lookup_by_seat_id"};

constexpr char kSchema[] = R"(
DROP TABLE IF EXISTS bookings;
CREATE TABLE bookings (
  id uuid PRIMARY KEY, seat_id uuid NOT NULL, order_id uuid NOT NULL, payment_id uuid NOT NULL,
  customer_id uuid NOT NULL, barcode uuid NOT NULL, number bigint NOT NULL, seed bigint NOT NULL,
  version int NOT NULL, document bytea NOT NULL))";

std::string FormatUuid(uint64_t high_bits) {
  return fmt::format(FMT_COMPILE("{:016x}{:016x}"), high_bits, HashInteger(~high_bits));
}

std::string MakeKey(KeyColumn column, uint64_t source) {
  return FormatUuid(HashInteger(source * kKeyColumnCount + column));
}

// The ids of the loaded rows are uniform too, but ascend with `number`, so that they load in key order.
std::string MakeId(int64_t number, int64_t loaded_row_count) {
  if (number >= loaded_row_count) return MakeKey(kId, number);
  const uint64_t stride = UINT64_MAX / loaded_row_count;
  return FormatUuid(number * stride + HashInteger(number) % stride);
}

// In the hexadecimal text format of bytea.
std::string MakeDocument(uint64_t seed) {
  constexpr size_t kLength = 2 + 2 * kDocumentBytes;
  std::string text = "\\x";
  for (uint64_t state = HashInteger(~seed); text.size() < kLength; ++state)
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{:016x}"), HashInteger(state));
  text.resize(kLength);
  return text;
}

void LoadBookings(Connection& connection, int64_t row_count) {
  connection.Execute(kSchema);
  // The second pass inserts a random 30% of the rows between those of the first. That splits the pages, and
  // leaves them partly full, as inserts in random order do.
  for (const bool is_second_pass : {false, true}) {
    connection.CopyRows(
        "COPY bookings FROM STDIN", 0, row_count - 1, [&](int64_t number, std::string& output) {
          if ((HashInteger(~number) % 10 < 3) != is_second_pass) return;
          output += MakeId(number, row_count);
          for (const KeyColumn column : {kSeatId, kOrderId, kPaymentId, kCustomerId, kBarcode})
            output += '\t' + MakeKey(column, number);
          output += fmt::format("\t{0}\t{0}\t0\t\\{1}\n", number, MakeDocument(number));
        });
  }
  for (int column = kSeatId; column < kKeyColumnCount; ++column)
    connection.Execute(fmt::format("CREATE INDEX ON bookings ({})", kKeyColumnNames[column]));
  connection.Execute("VACUUM ANALYZE bookings");
  connection.Execute(fmt::format("INSERT INTO bookings_dataset VALUES ({})", row_count));
}

struct TableTotals {
  explicit TableTotals(Connection& connection) {
    const QueryResult totals = connection.Execute("SELECT count(*), sum(version), max(number) FROM bookings");
    row_count = totals.GetInteger(0, 0);
    version_sum = totals.GetInteger(0, 1);
    last_number = totals.GetInteger(0, 2);
  }

  int64_t row_count;
  int64_t version_sum;
  int64_t last_number;
};

class RandomKeyWorkload final : public SaleWorkload {
 public:
  RandomKeyWorkload(Connection& connection, int64_t loaded_row_count)
      : loaded_row_count_(loaded_row_count),
        initial_totals_(connection),
        acknowledged_versions_(loaded_row_count) {}

  NamedStatements ListStatements() const override {
    const std::string lookup = "SELECT number, version, seed, document FROM bookings WHERE ";
    return {{"begin", "BEGIN"},
            {"commit", "COMMIT"},
            {kLookupNames[kId], lookup + "id = $1"},
            {kLookupNames[kSeatId], lookup + "seat_id = $1"},
            {"update_booking",
             "UPDATE bookings SET customer_id = $2, barcode = $3, seed = $4, document = $5, "
             "version = version + 1 WHERE id = $1 RETURNING number, version"},
            {"insert_booking", "INSERT INTO bookings VALUES ($1, $2, $3, $4, $5, $6, $7, $7, 0, $8)"}};
  }

  void RunTransaction(TransactionContext& context) override {
    const int64_t percentile = context.DrawUniform(0, 99);
    context.is_write = percentile < 80;
    const int64_t number = DrawSeed(context) % loaded_row_count_;
    if (context.is_write) return WriteBooking(context, number, /*is_resale=*/percentile < 40);
    LookUpBooking(context, number, percentile < 90 ? kId : kSeatId);
  }

  std::string GetPrewarmSql() const override { return "SELECT count(version) FROM bookings"; }

  void AddLatencyFigures(const LoadResult& /*result*/, Report& report) const override {
    for (const auto& [name, latencies] : latencies_.MergeProcesses()) report.AddLatencies(name, latencies);
  }

  void CheckResults(const std::string& url, Report& report) const override {
    Connection connection(url);
    const TableTotals totals(connection);
    const auto check_count = [&](const char* name, int64_t stored_count, const WriteCounts& counts) {
      report.AddCheck(
          name, stored_count >= counts.acknowledged && stored_count <= counts.acknowledged + counts.unknown,
          fmt::format("{} stored, {} acknowledged, {} unknown", stored_count, counts.acknowledged.load(),
                      counts.unknown.load()));
    };
    check_count("the stored inserts are the acknowledged ones", totals.row_count - initial_totals_.row_count,
                counters_->inserts);
    check_count("the stored updates are the acknowledged ones",
                totals.version_sum - initial_totals_.version_sum, counters_->updates);
    const int mismatch_count = CountIndexMismatches(connection);
    report.AddCheck("each secondary index finds the sampled rows", mismatch_count == 0,
                    fmt::format("{} mismatches", mismatch_count));
  }

 private:
  struct WriteCounts {
    std::atomic<int64_t> acknowledged;
    std::atomic<int64_t> unknown;
  };
  struct Counters {
    std::atomic<int64_t> new_number_count;
    WriteCounts inserts;
    WriteCounts updates;
  };

  // The generator's sequence is the same in every run. The salt makes a later run access other rows.
  int64_t DrawSeed(TransactionContext& context) const {
    return static_cast<int64_t>(HashInteger(context.random() + initial_totals_.version_sum) >> 1);
  }

  QueryResult ExecutePrepared(TransactionContext& context, const char* name,
                              std::initializer_list<std::string> parameters = {}) {
    return latencies_.Measure(context, name,
                              [&] { return context.connection.ExecutePrepared(name, parameters); });
  }

  // Returns the version of the one row of `result`.
  static int CheckBooking(const QueryResult& result, int64_t number, int min_version) {
    if (result.GetRowCount() != 1 || result.GetInteger() != number)
      throw WrongAnswer(
          fmt::format("the {} rows of a result are not booking {}", result.GetRowCount(), number));
    const auto version = static_cast<int>(result.GetInteger(0, 1));
    if (version < min_version)
      throw WrongAnswer(fmt::format("booking {} has version {}, below {}", number, version, min_version));
    return version;
  }

  void LookUpBooking(TransactionContext& context, int64_t number, KeyColumn column) {
    const int min_version = acknowledged_versions_[number];
    const QueryResult booking =
        ExecutePrepared(context, kLookupNames[column],
                        {column == kId ? MakeId(number, loaded_row_count_) : MakeKey(column, number)});
    CheckBooking(booking, number, min_version);
    if (booking.GetText(0, 3) != MakeDocument(booking.GetInteger(0, 2)))
      throw WrongAnswer(fmt::format("the document of booking {} does not match its seed", number));
  }

  void WriteBooking(TransactionContext& context, int64_t number, bool is_resale) {
    const int min_version = acknowledged_versions_[number] + 1;
    const int64_t seed = DrawSeed(context);
    bool is_commit_sent = !is_resale;
    try {
      if (is_resale) ExecutePrepared(context, "begin");
      const QueryResult booking =
          ExecutePrepared(context, "update_booking",
                          {MakeId(number, loaded_row_count_), MakeKey(kCustomerId, seed),
                           MakeKey(kBarcode, seed), to_string(seed), MakeDocument(seed)});
      const int version = CheckBooking(booking, number, min_version);
      if (is_resale) {
        InsertBooking(context);
        is_commit_sent = true;
        ExecutePrepared(context, "commit");
      }
      RaiseToAtLeast(acknowledged_versions_[number], version);
    } catch (const SqlError& error) {
      if (is_commit_sent && error.IsOutcomeUnknown()) {
        ++counters_->updates.unknown;
        counters_->inserts.unknown += is_resale;
      }
      throw;
    }
    ++counters_->updates.acknowledged;
    counters_->inserts.acknowledged += is_resale;
  }

  void InsertBooking(TransactionContext& context) {
    const int64_t number = initial_totals_.last_number + ++counters_->new_number_count;
    ExecutePrepared(context, "insert_booking",
                    {MakeId(number, loaded_row_count_), MakeKey(kSeatId, number), MakeKey(kOrderId, number),
                     MakeKey(kPaymentId, number), MakeKey(kCustomerId, number), MakeKey(kBarcode, number),
                     to_string(number), MakeDocument(number)});
  }

  // Looks up rows that this run inserted or updated by each of their secondary keys.
  int CountIndexMismatches(Connection& connection) const {
    std::vector<int64_t> numbers;
    for (int64_t number = 0; number < loaded_row_count_ && numbers.size() < kSampledRowCount / 2; ++number) {
      if (acknowledged_versions_[number] > 0) numbers.push_back(number);
    }
    for (int64_t offset = counters_->new_number_count; offset > 0 && numbers.size() < kSampledRowCount;
         --offset)
      numbers.push_back(initial_totals_.last_number + offset);
    int mismatch_count = 0;
    for (const int64_t number : numbers) {
      const QueryResult booking = connection.ExecuteUnnamed("SELECT * FROM bookings WHERE id = $1",
                                                            {MakeId(number, loaded_row_count_)});
      // The row of a failed insert is absent.
      for (int column = kSeatId; column < kKeyColumnCount && booking.GetRowCount() > 0; ++column) {
        const QueryResult found = connection.ExecuteUnnamed(
            fmt::format("SELECT number FROM bookings WHERE {} = $1", kKeyColumnNames[column]),
            {booking.GetText(0, column)});
        mismatch_count += found.GetRowCount() != 1 || found.GetInteger() != number;
      }
    }
    return mismatch_count;
  }

  const int64_t loaded_row_count_;
  const TableTotals initial_totals_;
  NamedLatencies latencies_;
  SharedArray<Counters> counters_;
  SharedArray<std::atomic<int>> acknowledged_versions_;  // By the number of a loaded row.
};

}  // namespace

std::unique_ptr<SaleWorkload> PrepareRandomKeySale(const std::string& url, int64_t data_bytes) {
  const int64_t row_count = data_bytes / kPageBytesPerRow;
  Connection connection(url);
  // Its row marks a finished load.
  connection.Execute("CREATE TABLE IF NOT EXISTS bookings_dataset (row_count bigint)");
  const QueryResult loaded = connection.Execute("SELECT row_count FROM bookings_dataset");
  if (loaded.GetRowCount() == 0) {
    fmt::print(stderr, "Loading {} bookings.\n", row_count);
    LoadBookings(connection, row_count);
  } else if (loaded.GetInteger() != row_count) {
    throw std::runtime_error("the database was loaded with another --scale or --data-mib");
  }
  return std::make_unique<RandomKeyWorkload>(connection, row_count);
}

}  // namespace tusker::bench
