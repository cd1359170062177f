// A client's connection up to the end of authentication. Does no I/O.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "control/controller_messages.h"
#include "io/random.h"
#include "pgwire/link.h"
#include "pgwire/scram.h"

namespace tusker::gateway {

class Handshake {
 public:
  enum class Step {
    kNeedsInput,
    kContinue,
    kStartTls,
    kStartDirectTls,
    kCancel,
    kNeedsRoute,
    kNeedsVerifier,
    kAuthenticated
  };

  struct Policy {
    bool offers_tls = false;
    bool requires_tls = false;
    // Returns null for an unknown database.
    std::function<const control::Route*(const std::string& database_name)> find_route;
    std::string_view cluster_key;  // Empty on an application's host.
  };

  Handshake(Policy policy, io::Random& random) : policy_(std::move(policy)), random_(random) {}

  // Consumes at most one message from `input`, and appends the answer to `output`. Throws the client's FATAL
  // error.
  Step Advance(std::string_view& input, std::string& output);

  // After kStartTls or kStartDirectTls: what SCRAM binds the connection to.
  void SetCertificateHash(std::string hash) { certificate_hash_ = std::move(hash); }
  // After kCancel.
  const control::ForwardCancel& GetCancelRequest() const { return cancel_request_; }
  // The name in the startup packet, or empty for a resumption login. After kNeedsRoute it is unknown: the
  // next Advance looks it up again, and fails if it still is.
  const std::string& GetDatabaseName() const { return database_name_; }
  // After kNeedsVerifier. Only the compute knows the passwords of the roles other than the owner. Without a
  // call of SetVerifier, every password is wrong. Returns false if `encoded_verifier` is malformed.
  bool SetVerifier(std::string_view encoded_verifier);
  void OfferMechanisms(std::string& output);
  // After kNeedsVerifier or kAuthenticated.
  control::DatabaseId GetDatabaseId() const { return database_id_; }
  const pgwire::TrustedOpenSession& GetSession() const { return session_; }
  // Whether the login is that of an application gateway, for a pgwire::LinkTicket.
  bool RequestsTicket() const;
  // True if the password was checked against a route's verifier, and `route` has another.
  bool HasOutdatedVerifier(const control::Route& route) const {
    return session_.owner_name.empty() && verifier_ != route.verifier;
  }

 private:
  Step HandleStartupPacket(std::string_view body, bool has_more_input, std::string& output);
  void ParseStartupParameters(uint32_t version, std::string_view parameters, std::string& output);
  Step StartAuthentication(std::string& output);
  void StartReadOnlyLogin(const control::Route& route);
  // Returns false unless the startup packet has pgwire::kResumptionOption.
  bool StartResumptionLogin();
  Step HandleSaslMessage(std::string_view body, std::string& output);

  const Policy policy_;
  io::Random& random_;
  std::optional<pgwire::ScramExchange> exchange_;
  std::string certificate_hash_;
  std::string database_name_;
  pgwire::ScramVerifier verifier_;
  bool needs_route_ = false;
  bool has_sent_challenge_ = false;
  int negotiation_count_ = 0;
  control::ForwardCancel cancel_request_;
  control::DatabaseId database_id_ = 0;
  pgwire::TrustedOpenSession session_;
};

}  // namespace tusker::gateway
