// TLS on top of another stream.
#pragma once

#include <memory>
#include <string>

#include "io/network.h"

struct ssl_ctx_st;

namespace tusker::io {

// A server's certificate and key. Streams keep using the one that they started with.
class TlsCertificate {
 public:
  static absl::StatusOr<TlsCertificate> Load(const std::string& certificate_path,
                                             const std::string& key_path);

  // Runs the server's side of the handshake on `stream`, which must have no unconsumed plaintext. Its
  // cryptography, which takes up to milliseconds, runs on `handshake_loop` if that is given. Such a stream
  // cannot move to another loop, and `loop` must outlive `handshake_loop`.
  std::unique_ptr<Stream> Accept(EventLoop& loop, std::unique_ptr<Stream> stream,
                                 EventLoop* handshake_loop = nullptr) const;

 private:
  std::shared_ptr<ssl_ctx_st> context_;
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

// Writes a new P-256 key and a self-signed certificate for `host_name` and 127.0.0.1.
absl::Status CreateSelfSignedCertificate(const std::string& host_name, const std::string& certificate_path,
                                         const std::string& key_path);

// TLS 1.3 in which both ends authenticate by a shared key of 32 bytes, with forward secrecy.
std::unique_ptr<Stream> StartSharedKeyTls(EventLoop& loop, std::unique_ptr<Stream> stream, std::string key,
                                          bool is_server);

}  // namespace tusker::io
