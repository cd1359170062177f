#include "pgwire/scram.h"

#include <openssl/evp.h>

#include <charconv>

#include "common/check.h"
#include "common/crypto.h"
#include "common/error.h"

namespace tusker::pgwire {
namespace {

[[noreturn]] void ThrowMalformed(std::string_view reason) {
  ThrowError(sqlstate::kProtocolViolation, "malformed SCRAM message: {}", reason);
}

// Removes "<name>=<value>," from the start of `message`.
std::string_view TakeAttribute(std::string_view& message, char name) {
  if (message.size() < 2 || message[0] != name || message[1] != '=') {
    ThrowMalformed(fmt::format("expected attribute \"{}\"", name));
  }
  const size_t end = std::min(message.find(','), message.size());
  const std::string_view value = message.substr(2, end - 2);
  message.remove_prefix(std::min(end + 1, message.size()));
  return value;
}

}  // namespace

std::optional<ScramVerifier> ParseScramSecret(std::string_view text) {
  constexpr size_t kKeyBytes = 32;
  const auto read_field = [&](char terminator) {
    const std::string_view field = text.substr(0, text.find(terminator));
    text.remove_prefix(std::min(field.size() + 1, text.size()));
    return field;
  };
  if (read_field('$') != kScramMechanism) return std::nullopt;
  ScramVerifier verifier;
  const std::string_view iterations = read_field(':');
  std::from_chars(iterations.begin(), iterations.end(), verifier.iteration_count);
  verifier.salt = DecodeBase64(read_field('$')).value_or("");
  verifier.stored_key = DecodeBase64(read_field(':')).value_or("");
  verifier.server_key = DecodeBase64(text).value_or("");
  const bool is_valid = verifier.iteration_count > 0 && !verifier.salt.empty() &&
                        verifier.salt.size() <= 2 * kKeyBytes && verifier.stored_key.size() == kKeyBytes &&
                        verifier.server_key.size() == kKeyBytes;
  return is_valid ? std::optional(verifier) : std::nullopt;
}

ScramVerifier MakeScramVerifier(std::string_view password, std::string salt, uint32_t iteration_count) {
  std::string salted_password(kSha256Bytes, '\0');
  TUSKER_CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()),
                                 reinterpret_cast<const unsigned char*>(salt.data()),
                                 static_cast<int>(salt.size()), static_cast<int>(iteration_count),
                                 EVP_sha256(), kSha256Bytes,
                                 reinterpret_cast<unsigned char*>(salted_password.data())) == 1);
  return {std::move(salt), iteration_count, ComputeSha256(ComputeHmacSha256(salted_password, "Client Key")),
          ComputeHmacSha256(salted_password, "Server Key")};
}

std::string ScramExchange::AnswerFirstMessage(std::string_view mechanism, std::string_view client_message) {
  const bool offers_binding = !certificate_hash_.empty();
  const bool is_bound = offers_binding && mechanism == kBoundScramMechanism;
  if (!is_bound && mechanism != kScramMechanism)
    ThrowError(sqlstate::kProtocolViolation, "client selected an invalid SASL authentication mechanism");
  // "y" says that the client saw no offer of binding. If there was one, it was removed on the path.
  const std::string_view header = is_bound ? "p=tls-server-end-point,,"
                                  : !offers_binding && client_message.starts_with('y') ? "y,,"
                                                                                       : "n,,";
  if (!client_message.starts_with(header))
    ThrowMalformed(fmt::format("expected the channel binding header \"{}\"", header));
  expected_binding_ = std::string(header) + (is_bound ? certificate_hash_ : "");
  client_message.remove_prefix(header.size());
  transcript_ = client_message;
  TakeAttribute(client_message, 'n');  // The user name of the startup packet counts instead.
  nonce_.insert(0, TakeAttribute(client_message, 'r'));
  std::string reply =
      fmt::format("r={},s={},i={}", nonce_, EncodeBase64(verifier_.salt), verifier_.iteration_count);
  transcript_ += "," + reply + ",";
  return reply;
}

std::optional<std::string> ScramExchange::AnswerFinalMessage(std::string_view client_message) const {
  const size_t proof_offset = client_message.rfind(",p=");
  if (proof_offset == std::string_view::npos) ThrowMalformed("the proof is missing");
  std::optional<std::string> client_key = DecodeBase64(client_message.substr(proof_offset + 3));
  if (!client_key || client_key->size() != kSha256Bytes)
    ThrowMalformed("the proof is not 32 bytes in base64");
  const std::string transcript = transcript_ + std::string(client_message.substr(0, proof_offset));
  if (TakeAttribute(client_message, 'c') != EncodeBase64(expected_binding_)) {
    ThrowMalformed("the channel binding does not match the first message or the server's certificate");
  }
  if (TakeAttribute(client_message, 'r') != nonce_) ThrowMalformed("the nonce does not match");

  const std::string signature = ComputeHmacSha256(verifier_.stored_key, transcript);
  for (size_t index = 0; index < kSha256Bytes; ++index) (*client_key)[index] ^= signature[index];
  if (!AreSecretsEqual(ComputeSha256(*client_key), verifier_.stored_key)) return std::nullopt;
  return "v=" + EncodeBase64(ComputeHmacSha256(verifier_.server_key, transcript));
}

}  // namespace tusker::pgwire
