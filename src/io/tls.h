// TLS on top of another stream.
#pragma once

#include <memory>
#include <string>

#include "common/units.h"
#include "io/network.h"

struct ssl_ctx_st;

namespace tusker::io {

class TlsHandshakePool;

// A TLS 1.3 stream replaces the keys of both directions after this much traffic. RFC 8446, section 5.5,
// allows AES-GCM about 360 GiB, and OpenSSL does not enforce that.
inline constexpr int64_t kTlsKeyUpdateBytes = 16 * kGiB;

// For ALPN. A client that offers only other protocols is refused.
struct ApplicationProtocol {
  const char* name = nullptr;  // A string literal. Null disables ALPN.
  bool is_required = false;    // Also refuses a client that offers none.
};

// A server's certificate and key. Streams keep using the one that they started with. A TLS 1.3 client can
// resume its session on every server that has the same certificate and key.
class TlsCertificate {
 public:
  // `groups` lists the only key exchange groups to accept, in OpenSSL's syntax. If it is empty, a client gets
  // X25519 or P-256, or any of OpenSSL's groups if it supports neither.
  static absl::StatusOr<TlsCertificate> Load(const std::string& certificate_path, const std::string& key_path,
                                             ApplicationProtocol protocol = {},
                                             const std::string& groups = "");

  // The data of the channel binding tls-server-end-point, or empty if the certificate has none.
  const std::string& GetEndPointHash() const { return end_point_hash_; }

  // Runs the server's side of the handshake on `stream`, which must have no unconsumed plaintext. Its
  // cryptography, which takes up to milliseconds, runs on `handshake_pool` if that is given. Such a stream
  // cannot move to another loop, and must not outlive `handshake_pool`, which must not outlive `loop`.
  std::unique_ptr<Stream> Accept(EventLoop& loop, std::unique_ptr<Stream> stream,
                                 TlsHandshakePool* handshake_pool = nullptr) const;

 private:
  std::shared_ptr<ssl_ctx_st> context_;
  std::string end_point_hash_;
};

// The authorities that a client trusts, and optionally its own certificate.
class TlsClient {
 public:
  // An empty `authority_path` means the system's authorities.
  static absl::StatusOr<TlsClient> Load(const std::string& authority_path,
                                        const std::string& certificate_path = "",
                                        const std::string& key_path = "");

  // Runs the client's side of the handshake, and verifies that the server's certificate names `host`.
  std::unique_ptr<Stream> Connect(EventLoop& loop, std::unique_ptr<Stream> stream,
                                  const std::string& host) const;

 private:
  std::shared_ptr<ssl_ctx_st> context_;
};

// Describes the oldest error in this thread's OpenSSL queue, and clears the queue.
std::string TakeOpenSslError();

// TLS 1.3 in which both ends authenticate by a shared key of 32 bytes, with forward secrecy.
std::unique_ptr<Stream> StartSharedKeyTls(EventLoop& loop, std::unique_ptr<Stream> stream, std::string key,
                                          bool is_server, int64_t key_update_bytes = kTlsKeyUpdateBytes);

}  // namespace tusker::io
