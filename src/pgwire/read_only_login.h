// The login of the read-only URL. A gateway opens its sessions in the owner's name, with kReadOnlyOption and
// kReadOnlyLoginParameter whatever the client sends. The compute then runs them as the read-only role.
#pragma once

#include <string>

#include "common/crypto.h"
#include "pgwire/read_only_option.h"
#include "pgwire/scram.h"

namespace tusker::pgwire {

// The first rpc::Channel::GetPeerVersion whose gateways know this login.
inline constexpr uint16_t kReadOnlyLoginPeerVersion = 5;

inline std::string MakeReadOnlyUserName(const std::string& owner_name) {
  return owner_name + std::string(kReadOnlyUserSuffix);
}

// It changes with the owner's password, which it does not reveal.
inline std::string MakeReadOnlyPassword(const ScramVerifier& owner_verifier) {
  return EncodeHex(ComputeHmacSha256(owner_verifier.server_key, "read-only password").substr(0, 16));
}

}  // namespace tusker::pgwire
