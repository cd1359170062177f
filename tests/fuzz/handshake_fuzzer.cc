// Links: gateway
// Feeds arbitrary bytes to a gateway's startup and SCRAM exchange. None may authenticate.
#include "common/check.h"
#include "common/error.h"
#include "gateway/handshake.h"

using tusker::gateway::Handshake;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const tusker::control::Route route{
      .database_id = 1, .owner_name = "a", .verifier = tusker::pgwire::MakeScramVerifier("password", "salt")};
  using namespace std::string_literals;
  // The second pass starts after a valid startup packet.
  for (const std::string& prefix : {""s, "\0\0\0\x10\0\3\0\0user\0a\0\0"s}) {
    Handshake handshake({.offers_tls = true, .find_route = [](const std::string&) { return &route; }},
                        tusker::io::GetSystemRandom());
    if (size % 2 == 0) handshake.SetCertificateHash("hash");
    const std::string bytes = prefix + std::string(reinterpret_cast<const char*>(data), size);
    std::string_view input = bytes;
    std::string output;
    try {
      Handshake::Step step;
      do step = handshake.Advance(input, output);
      while (step == Handshake::Step::kContinue || step == Handshake::Step::kStartTls ||
             step == Handshake::Step::kStartDirectTls);
      TUSKER_CHECK(step != Handshake::Step::kAuthenticated);
    } catch (const tusker::Error& error) {
      TUSKER_CHECK(!error.message.empty());
    }
  }
  return 0;
}
