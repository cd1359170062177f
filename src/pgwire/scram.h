// The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), with the channel binding tls-server-end-point.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/codec.h"

namespace tusker::pgwire {

inline constexpr std::string_view kScramMechanism = "SCRAM-SHA-256";
inline constexpr std::string_view kBoundScramMechanism = "SCRAM-SHA-256-PLUS";

// What the cluster stores instead of a password.
struct ScramVerifier {
  std::string salt;
  uint32_t iteration_count = 0;
  std::string stored_key;
  std::string server_key;
  TUSKER_FIELDS(salt, iteration_count, stored_key, server_key)

  bool operator==(const ScramVerifier&) const = default;
};

// The least that some drivers accept.
inline constexpr uint32_t kScramIterationCount = 4096;

// `password` must be normalized with SASLprep, which leaves ASCII unchanged.
ScramVerifier MakeScramVerifier(std::string_view password, std::string salt,
                                uint32_t iteration_count = kScramIterationCount);
// Parses PostgreSQL's form, SCRAM-SHA-256$iterations:salt$stored_key:server_key.
std::optional<ScramVerifier> ParseScramSecret(std::string_view text);

// One exchange. Both steps throw 08P01 for a malformed message.
class ScramExchange {
 public:
  // `certificate_hash` is empty unless the server offers kBoundScramMechanism.
  ScramExchange(ScramVerifier verifier, std::string server_nonce, std::string certificate_hash)
      : verifier_(std::move(verifier)),
        nonce_(std::move(server_nonce)),
        certificate_hash_(std::move(certificate_hash)) {}

  std::string AnswerFirstMessage(std::string_view mechanism, std::string_view client_message);
  // Returns nothing if the password is wrong.
  std::optional<std::string> AnswerFinalMessage(std::string_view client_message) const;

 private:
  const ScramVerifier verifier_;
  std::string nonce_;
  const std::string certificate_hash_;
  std::string expected_binding_;
  std::string transcript_;
};

}  // namespace tusker::pgwire
