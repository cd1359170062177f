#include "tests/fleet_simulation/simulated_client.h"

#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <openssl/evp.h>

#include "common/crypto.h"
#include "common/encoding.h"
#include "common/units.h"
#include "io/fiber.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr size_t kHeaderBytes = 5;
constexpr int64_t kIntervalNs = 100 * kMillisecond;
// Longer than a gateway waits for a compute. Only it ends a connection to a gateway that has lost power.
constexpr int64_t kReplyTimeoutNs = 20 * kSecond;

std::string DeriveClientKey(const std::string& password, const std::string& salt, int iteration_count) {
  std::string salted_password(kSha256Bytes, '\0');
  PKCS5_PBKDF2_HMAC(password.c_str(), -1, reinterpret_cast<const unsigned char*>(salt.data()),
                    static_cast<int>(salt.size()), iteration_count, EVP_sha256(), kSha256Bytes,
                    reinterpret_cast<unsigned char*>(salted_password.data()));
  return ComputeHmacSha256(salted_password, "Client Key");
}

}  // namespace

SimulatedClient::SimulatedClient(const io::Environment& environment, Scheduler& scheduler,
                                 std::string gateway_address, const std::string& url)
    : environment_(environment), scheduler_(scheduler), gateway_address_(std::move(gateway_address)) {
  const std::vector<std::string> parts = absl::StrSplit(url, absl::ByAnyChar(":/@?"), absl::SkipEmpty());
  password_ = parts.at(2);
  database_name_ = parts.at(5);
  environment.loop.SpawnFiber([this] {
    for (;; io::SleepFor(kIntervalNs)) RunSession();
  });
}

void SimulatedClient::RunSession() {
  input_.clear();
  stream_ = environment_.network.Connect(environment_.loop, gateway_address_);
  stream_->SetHandler(this);
  if (!LogIn()) return;
  for (++session_count_;; io::SleepFor(kIntervalNs)) {
    const int64_t start_ns = scheduler_.GetNowNs();
    // One byte, which the network cannot split. A gateway does not parse what follows the login.
    if (stream_ != nullptr) stream_->Write("Q");
    if (!Receive('Z')) return;
    last_commit_start_ns_ = start_ns;
  }
}

bool SimulatedClient::LogIn() {
  std::string startup;
  Append<uint32_t>(startup, htonl(kProtocolVersion));
  Send("", startup + fmt::format("user{0}tusker{0}database{0}{1}{0}{0}", '\0', database_name_));
  if (!Receive('R')) return false;

  const std::string client_first = "n=,r=nonce";
  std::string initial_response = fmt::format("SCRAM-SHA-256{}", '\0');
  Append<uint32_t>(initial_response, htonl(3 + client_first.size()));
  Send("p", initial_response + "n,," + client_first);
  const std::optional<std::string> challenge = Receive('R');
  if (!challenge) return false;

  const std::string server_first = challenge->substr(sizeof(uint32_t));
  const std::vector<std::string> attributes = absl::StrSplit(server_first, ',');
  if (client_key_.empty()) {
    client_key_ = DeriveClientKey(password_, DecodeBase64(attributes.at(1).substr(2)).value_or(""),
                                  std::stoi(attributes.at(2).substr(2)));
  }
  const std::string client_final = "c=biws," + attributes.at(0);
  std::string proof =
      ComputeHmacSha256(ComputeSha256(client_key_), client_first + "," + server_first + "," + client_final);
  std::ranges::transform(proof, client_key_, proof.begin(), std::bit_xor<char>());
  Send("p", client_final + ",p=" + EncodeBase64(proof));
  return Receive('Z').has_value();
}

void SimulatedClient::Send(std::string_view type, std::string_view body) {
  std::string message(type);
  Append<uint32_t>(message, htonl(sizeof(uint32_t) + body.size()));
  if (stream_ != nullptr) stream_->Write(message.append(body));
}

std::optional<std::string> SimulatedClient::Receive(char type) {
  const int64_t deadline_ns = io::GetMonotonicNs() + kReplyTimeoutNs;
  while (true) {
    const size_t message_bytes =
        input_.size() < kHeaderBytes ? kHeaderBytes : 1 + ntohl(Load<uint32_t>(&input_[1]));
    if (input_.size() < message_bytes) {
      if (stream_ == nullptr || !changed_.WaitUntil(deadline_ns)) return std::nullopt;
      continue;
    }
    const std::string message = input_.substr(0, message_bytes);
    input_.erase(0, message_bytes);
    if (message[0] == type) return message.substr(kHeaderBytes);
    if (message[0] == 'E' && message.find("C28P01") != std::string::npos)
      ReportViolation("the password that the API returned for {} is wrong", database_name_);
  }
}

size_t SimulatedClient::OnData(std::string_view input) {
  input_ += input;
  changed_.NotifyAll();
  return input.size();
}

void SimulatedClient::OnClose(const absl::Status& /*reason*/) {
  stream_.reset();
  changed_.NotifyAll();
}

}  // namespace tusker::simulation
