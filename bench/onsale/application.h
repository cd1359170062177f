// The SQL of the on-sale's four transactions, in the ways that applications write it. OnSaleWorkload chooses
// the transactions and checks their answers.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/load/named_latencies.h"
#include "bench/load/workload.h"

namespace tusker::bench {

inline constexpr int kHoldSeconds = 10;

// The values of --style, the default first. The last has a workload of its own, and no Application.
inline constexpr const char* kApplicationStyles[] = {"interactive",  "pipelined",   "functions",
                                                     "orm-literals", "orm-unnamed", "surrogate-keys",
                                                     "search",       "random-keys"};

struct Cart {
  int64_t id = 0;
  int64_t customer_id = 0;
  int64_t section_id = 0;
  std::vector<int> seat_numbers;
  int64_t hold_start_ns = 0;
};

struct Checkout {
  std::string payment_reference;
  // Set by the application.
  bool is_commit_sent = false;  // From then on, a lost connection leaves the outcome unknown.
  int64_t order_id = 0;
  int ticket_count = 0;  // Zero if the hold had expired.
};

struct OrderContents {
  int64_t recorded_ticket_count = 0;  // In the order's own row.
  int64_t ticket_row_count = 0;
};

// How often each transaction waits for the server.
struct RoundTripCounts {
  int seat_map = 1;
  int order_lookup = 1;
  int hold = 1;
  int checkout = 1;
};

// The default reads use the prepared statements of ListReadStatements.
class Application {
 public:
  explicit Application(NamedLatencies& latencies) : latencies_(latencies) {}
  virtual ~Application() = default;

  // Makes the default reads access the buyer's account too, as the foreign keys of holds and checkouts do.
  // Seat maps then need ReadSeatMapAsBuyer. Call it before ListStatements.
  void EnableBuyerReads() { reads_buyers_ = true; }
  // Runs once before the load, on one machine.
  virtual void CreateSchemaObjects(Connection& /*connection*/) const {}
  virtual NamedStatements ListStatements() const = 0;
  virtual RoundTripCounts GetRoundTripCounts() const = 0;

  // The first column is the seat number.
  virtual QueryResult ReadSeatMap(TransactionContext& context, int64_t section_id, int64_t first_seat,
                                  int64_t last_seat);
  // Has no rows unless the account has the expected email address.
  QueryResult ReadSeatMapAsBuyer(TransactionContext& context, int64_t section_id, int64_t first_seat,
                                 int64_t last_seat, int64_t customer_id);
  virtual OrderContents ReadOrder(TransactionContext& context, int64_t order_id);
  // Each of these is a whole transaction. Returns the numbers of the seats that the cart got.
  virtual std::vector<int> HoldSeats(TransactionContext& context, const Cart& cart, int64_t seat_count) = 0;
  virtual void CheckOut(TransactionContext& context, const Cart& cart, Checkout& checkout) = 0;

 protected:
  NamedStatements ListReadStatements() const;
  static std::vector<int> ReadSeatNumbers(const QueryResult& result);
  static std::string FormatArray(const std::vector<int>& values);
  // An SQL expression for the end of a hold that starts now.
  static std::string FormatHoldExpiry();

  // Records the statement's latency under its name.
  QueryResult ExecutePrepared(TransactionContext& context, const char* name,
                              std::initializer_list<std::string> parameters = {});

  NamedLatencies& latencies_;

 private:
  bool reads_buyers_ = false;
};

// `style` is one of kApplicationStyles.
std::unique_ptr<Application> MakeApplication(const std::string& style, NamedLatencies& latencies);

// For MakeApplication.
std::unique_ptr<Application> MakePreparedApplication(const std::string& style, NamedLatencies& latencies);
std::unique_ptr<Application> MakeFunctionApplication(NamedLatencies& latencies);
std::unique_ptr<Application> MakeLiteralOrmApplication(NamedLatencies& latencies);
std::unique_ptr<Application> MakeUnnamedOrmApplication(NamedLatencies& latencies);

}  // namespace tusker::bench
