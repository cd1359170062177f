// Lets whoever has a password check it against a verifier, which the fingerprint does not reveal. Only for
// generated passwords, since it allows guessing offline.
#pragma once

#include <string>

#include "common/crypto.h"
#include "pgwire/scram.h"

namespace tusker::pgwire {

inline std::string MakePasswordFingerprint(const ScramVerifier& verifier) {
  return EncodeBase64(verifier.salt) + ":" +
         EncodeHex(ComputeHmacSha256(verifier.stored_key, "password fingerprint").substr(0, 8));
}

inline bool MatchesPasswordFingerprint(const std::string& password, const std::string& fingerprint) {
  const std::string salt = DecodeBase64(fingerprint.substr(0, fingerprint.find(':'))).value_or("");
  return MakePasswordFingerprint(MakeScramVerifier(password, salt)) == fingerprint;
}

}  // namespace tusker::pgwire
