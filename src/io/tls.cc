#include "io/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <optional>

#include "common/check.h"
#include "common/crypto.h"
#include "common/encoding.h"
#include "common/status.h"
#include "io/buffered_stream.h"
#include "io/certificate_expiry.h"
#include "io/tls_handshake_pool.h"

namespace tusker::io {
namespace {

constexpr std::string_view kKeyIdentity = "tusker";
constexpr size_t kRecordBytes = 16384;
// What a short record uses of a key's limit, beyond its length: padding to a block, the type, and the tag.
constexpr int64_t kRecordOverheadBytes = 48;

// Runs `operation`, a call on `ssl`, and returns the reason if its result ends the connection.
template <typename Operation>
absl::Status CallOpenSsl(SSL* ssl, const Operation& operation) {
  // SSL_get_error would report an entry that another user of this thread's error queue has left.
  if (ERR_peek_error() != 0) ERR_clear_error();
  const int error = SSL_get_error(ssl, operation());
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return absl::OkStatus();
  return absl::UnavailableError(error == SSL_ERROR_ZERO_RETURN ? "closed by the peer" : TakeOpenSslError());
}

// OpenSSL's state, and what it reads and writes. A handshake step on another thread has it to itself, and may
// outlive the stream.
struct TlsSession {
  ~TlsSession() { SSL_free(ssl); }

  SSL* ssl = nullptr;
  std::string_view ciphertext_input;
  Stream* destination = nullptr;  // Null during a step on another thread, which writes to step_output.
  std::string step_output;
  std::atomic<bool> is_abandoned{false};
};

class TlsStream final : public BufferedStream, private StreamHandler {
 public:
  TlsStream(EventLoop& loop, std::unique_ptr<Stream> inner, SSL_CTX* context, bool is_server,
            std::string shared_key, const std::string& peer_host = "")
      : BufferedStream(loop),
        inner_(std::move(inner)),
        ssl_(SSL_new(context)),
        shared_key_(std::move(shared_key)) {
    session_->ssl = ssl_;
    session_->destination = inner_.get();
    BIO* const bio = BIO_new(GetBioMethod());
    TUSKER_CHECK(ssl_ != nullptr && bio != nullptr);
    BIO_set_data(bio, session_.get());
    SSL_set_bio(ssl_, bio, bio);
    SSL_set_app_data(ssl_, this);
    SSL_set_mode(ssl_, SSL_MODE_RELEASE_BUFFERS);
    inner_->SetHandler(this);
    if (is_server) {
      SSL_set_accept_state(ssl_);
    } else {
      if (!peer_host.empty()) TUSKER_CHECK(SSL_set1_host(ssl_, peer_host.c_str()) == 1);
      // RFC 6066 allows no address as the server name. OpenSSL has taken `peer_host` for a name, or not.
      if (const char* const name = X509_VERIFY_PARAM_get0_host(SSL_get0_param(ssl_), 0))
        SSL_set_tlsext_host_name(ssl_, name);
      SSL_set_connect_state(ssl_);
      CallOrClose([this] { return SSL_do_handshake(ssl_); });
    }
  }

  ~TlsStream() override {
    EncryptOutput();
    if (CanEncrypt()) SSL_shutdown(ssl_);
    session_->is_abandoned = true;
  }

  void SetKeyUpdateBytes(int64_t byte_count) { key_update_bytes_ = byte_count; }
  void SetHandshakePool(TlsHandshakePool* handshake_pool) { handshake_pool_ = handshake_pool; }

  void Write(std::string_view bytes) override {
    if (IsClosed()) return;
    plaintext_output_.append(bytes);
    ScheduleFlush();
  }
  void LimitReadSize(size_t max_bytes) override { inner_->LimitReadSize(max_bytes); }
  void SetLowPriority(bool is_low_priority) override { inner_->SetLowPriority(is_low_priority); }
  InputBacklog GetInputBacklog() override { return inner_->GetInputBacklog(); }
  void EnlargeInputBacklog(int byte_count) override { inner_->EnlargeInputBacklog(byte_count); }
  void Flush() override {
    EncryptOutput();
    inner_->Flush();
  }
  size_t GetUnsentBytes() const override { return plaintext_output_.size() + inner_->GetUnsentBytes(); }
  bool IsLoopback() const override { return inner_->IsLoopback(); }

  void DetachFromLoop() override {
    EncryptOutput();
    inner_->DetachFromLoop();
    LeaveLoop();
  }
  void AttachToLoop(EventLoop& loop) override {
    EnterLoop(loop);
    inner_->AttachToLoop(loop);
  }

  static SSL_SESSION* CreateSharedKeySession(SSL* ssl) {
    constexpr unsigned char kAes128GcmSha256[] = {0x13, 0x01};
    const std::string& key = static_cast<TlsStream*>(SSL_get_app_data(ssl))->shared_key_;
    SSL_SESSION* const session = SSL_SESSION_new();
    TUSKER_CHECK(SSL_SESSION_set1_master_key(session, reinterpret_cast<const unsigned char*>(key.data()),
                                             key.size()) &&
                 SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256)) &&
                 SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) &&
                 SSL_SESSION_set1_id_context(session,
                                             reinterpret_cast<const unsigned char*>(kKeyIdentity.data()),
                                             kKeyIdentity.size()));
    return session;
  }

 private:
  // Lets OpenSSL read and write through the TlsSession, so that it keeps no buffer of its own.
  static const BIO_METHOD* GetBioMethod() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* const created = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "tusker stream");
      BIO_meth_set_write(created, [](BIO* bio, const char* bytes, int length) {
        auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
        if (session.destination == nullptr) {
          session.step_output.append(bytes, length);
        } else {
          session.destination->Write({bytes, static_cast<size_t>(length)});
        }
        return length;
      });
      BIO_meth_set_read(created, [](BIO* bio, char* buffer, int capacity) {
        std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->ciphertext_input;
        BIO_clear_retry_flags(bio);
        if (input.empty()) {
          BIO_set_retry_read(bio);
          return -1;
        }
        const size_t length = input.copy(buffer, capacity);
        input.remove_prefix(length);
        return static_cast<int>(length);
      });
      BIO_meth_set_ctrl(created,
                        [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
      return created;
    }();
    return method;
  }

  void UpdateReading() override {
    inner_->SetReading(IsReading() && (!is_step_running_ || watches_for_close_));
  }

  size_t OnData(std::string_view input) override {
    if (IsClosed()) return input.size();
    if (is_step_running_) {
      watches_for_close_ = false;
      UpdateReading();
      return 0;
    }
    if (handshake_pool_ != nullptr && !SSL_is_init_finished(ssl_)) {
      StartHandshakeStep(input);
    } else {
      DecryptInput(input);
    }
    return input.size();
  }
  void OnClose(const absl::Status& reason) override {
    if (is_step_running_) {
      const int64_t now_ns = GetLoop().GetClock().GetMonotonicNs();
      handshake_pool_->GetTimeoutEstimator().RecordAbandonment(now_ns - step_start_ns_, now_ns);
    }
    MarkClosed(reason);
  }
  void OnDrain() override { DeliverDrain(); }

  void StartHandshakeStep(std::string_view input) {
    // The server's first flight ends with Finished in TLS 1.3, and with ServerHelloDone in TLS 1.2.
    char finished_byte = 0;
    const bool is_continuation =
        SSL_get_finished(ssl_, &finished_byte, 1) > 0 || SSL_get_state(ssl_) == TLS_ST_SW_SRVR_DONE;
    is_step_running_ = true;
    // After a later step, the client may have sent a cancel request and closed.
    watches_for_close_ = !is_continuation;
    step_start_ns_ = GetLoop().GetClock().GetMonotonicNs();
    UpdateReading();
    session_->destination = nullptr;
    Task run = [this, &loop = GetLoop(), session = session_, input = std::string(input)] {
      session->ciphertext_input = input;
      absl::Status status = CallOpenSsl(session->ssl, [&] { return SSL_do_handshake(session->ssl); });
      std::string remaining_input(std::exchange(session->ciphertext_input, {}));
      loop.Post([this, session, status = std::move(status), remaining_input = std::move(remaining_input)] {
        if (!session->is_abandoned) FinishHandshakeStep(status, remaining_input);
      });
    };
    handshake_pool_->Submit({std::move(run), {session_, &session_->is_abandoned}}, is_continuation);
  }

  // May destroy the stream.
  void FinishHandshakeStep(const absl::Status& status, std::string_view remaining_input) {
    is_step_running_ = false;
    session_->destination = inner_.get();
    inner_->Write(session_->step_output);
    std::string().swap(session_->step_output);
    if (!status.ok()) return MarkClosed(status);
    // The rest of this login must not wait behind the new connections of a reconnect storm.
    if (handshake_pool_->GetTimeoutEstimator().EstimateTimeoutNs(GetLoop().GetClock().GetMonotonicNs()))
      inner_->SetLowPriority(false);
    UpdateReading();
    if (CanEncrypt()) DecryptInput(remaining_input);
  }

  // May destroy the stream.
  void DecryptInput(std::string_view input) {
    session_->ciphertext_input = input;
    std::string plaintext;
    CallOrClose([&] {
      char record[kRecordBytes];
      int result;
      while ((result = SSL_read(ssl_, record, sizeof record)) > 0) plaintext.append(record, result);
      return result;
    });
    session_->ciphertext_input = {};
    CountKeyUse(input.size());
    EncryptOutput();  // Output that waited for the handshake.
    DeliverInput(plaintext);
  }

  bool CanEncrypt() const { return !IsClosed() && !is_step_running_ && SSL_is_init_finished(ssl_); }

  void EncryptOutput() {
    if (plaintext_output_.empty() || !CanEncrypt()) return;
    size_t written_bytes = 0;
    CallOrClose([&] {
      return SSL_write_ex(ssl_, plaintext_output_.data(), plaintext_output_.size(), &written_bytes);
    });
    std::string().swap(plaintext_output_);
    CountKeyUse(written_bytes);
  }

  // Counts both directions, because the peer may never update its key by itself.
  void CountKeyUse(size_t byte_count) {
    key_use_bytes_ += static_cast<int64_t>(byte_count) + kRecordOverheadBytes;
    if (key_use_bytes_ < key_update_bytes_ || !CanEncrypt() || SSL_version(ssl_) != TLS1_3_VERSION) return;
    key_use_bytes_ = 0;
    CallOrClose(
        [this] { return SSL_key_update(ssl_, SSL_KEY_UPDATE_REQUESTED) == 1 ? SSL_do_handshake(ssl_) : 0; });
  }

  template <typename Operation>
  void CallOrClose(const Operation& operation) {
    if (absl::Status status = CallOpenSsl(ssl_, operation); !status.ok()) MarkClosed(std::move(status));
  }

  const std::unique_ptr<Stream> inner_;
  const std::shared_ptr<TlsSession> session_ = std::make_shared<TlsSession>();
  SSL* const ssl_;  // Owned by session_.
  const std::string shared_key_;
  TlsHandshakePool* handshake_pool_ = nullptr;
  bool is_step_running_ = false;    // Or queued.
  bool watches_for_close_ = false;  // During that step, until other input arrives.
  int64_t step_start_ns_ = 0;
  int64_t key_update_bytes_ = kTlsKeyUpdateBytes;
  int64_t key_use_bytes_ = 0;  // Since the last key update.
  std::string plaintext_output_;
};

SSL_CTX* CreateContext(int min_version) {
  SSL_CTX* const context = SSL_CTX_new(TLS_method());
  TUSKER_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, min_version);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  return context;
}

SSL_CTX* CreateSharedKeyContext() {
  SSL_CTX* const context = CreateContext(TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  // No certificate is trusted, so a server that offers one instead of the key fails verification.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_session_id_context(context, reinterpret_cast<const unsigned char*>(kKeyIdentity.data()),
                                 kKeyIdentity.size());
  SSL_CTX_set_psk_use_session_callback(context, [](SSL* ssl, const EVP_MD*, const unsigned char** identity,
                                                   size_t* length, SSL_SESSION** session) {
    *identity = reinterpret_cast<const unsigned char*>(kKeyIdentity.data());
    *length = kKeyIdentity.size();
    *session = TlsStream::CreateSharedKeySession(ssl);
    return 1;
  });
  SSL_CTX_set_psk_find_session_callback(context,
                                        [](SSL* ssl, const unsigned char*, size_t, SSL_SESSION** session) {
                                          *session = TlsStream::CreateSharedKeySession(ssl);
                                          return 1;
                                        });
  return context;
}

absl::Status UseCertificate(SSL_CTX* context, const std::string& certificate_path,
                            const std::string& key_path) {
  if (SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()) != 1) {
    return absl::InvalidArgumentError("load certificate " + certificate_path + ": " + TakeOpenSslError());
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return absl::InvalidArgumentError("load key " + key_path + ": " + TakeOpenSslError());
  }
  RecordCertificateExpiry(certificate_path);
  return absl::OkStatus();
}

// RFC 5929's tls-server-end-point. Empty if the signature algorithm has no digest, as with Ed25519.
std::string HashCertificate(X509* certificate) {
  int digest_id = NID_undef;
  X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  const EVP_MD* const digest =
      digest_id == NID_md5 || digest_id == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(digest_id);
  unsigned char hash[EVP_MAX_MD_SIZE];
  unsigned int length = 0;
  if (digest == nullptr || X509_digest(certificate, digest, hash, &length) != 1) return "";
  return {hash, hash + length};
}

// `protocol` is a null-terminated name, and `offered` a list of names that each follow their length.
int SelectApplicationProtocol(SSL* /*ssl*/, const unsigned char** selected, unsigned char* selected_length,
                              const unsigned char* offered, unsigned int offered_length, void* protocol) {
  for (ByteReader names({reinterpret_cast<const char*>(offered), offered_length});
       names.IsValid() && !names.IsAtEnd();) {
    const std::string_view name = names.ReadBytes(names.Read<uint8_t>());
    if (name != static_cast<const char*>(protocol)) continue;
    *selected = static_cast<const unsigned char*>(protocol);
    *selected_length = name.size();
    return SSL_TLSEXT_ERR_OK;
  }
  return SSL_TLSEXT_ERR_ALERT_FATAL;
}

std::optional<std::string_view> FindHelloExtension(SSL* ssl, unsigned int type) {
  const unsigned char* bytes = nullptr;
  size_t length = 0;
  if (SSL_client_hello_get0_ext(ssl, type, &bytes, &length) != 1) return std::nullopt;
  return std::string_view(reinterpret_cast<const char*>(bytes), length);
}

// For an extension that is a length of `length_bytes` and a list of 16-bit values. OpenSSL validates it
// later.
bool HelloListsValue(SSL* ssl, unsigned int type, size_t length_bytes, uint16_t value) {
  const std::string_view list = FindHelloExtension(ssl, type).value_or("");
  for (size_t offset = length_bytes; offset + sizeof value <= list.size(); offset += sizeof value) {
    if (LoadBigEndian<uint16_t>(list.data() + offset) == value) return true;
  }
  return false;
}

// OpenSSL accepts the client's first key share, although P-384 costs 25 times as much as X25519. With the
// shorter list, it asks for another share (journal/logins.md).
void PreferFastGroups(SSL* ssl) {
  constexpr std::pair<uint16_t, int> kFastGroups[] = {{29, NID_X25519}, {23, NID_X9_62_prime256v1}};
  int group_ids[std::size(kFastGroups)];
  int group_count = 0;
  for (const auto& [code, group_id] : kFastGroups) {
    if (HelloListsValue(ssl, TLSEXT_TYPE_supported_groups, /*length_bytes=*/2, code))
      group_ids[group_count++] = group_id;
  }
  if (group_count > 0) SSL_set1_groups(ssl, group_ids, group_count);
}

template <bool kRequiresProtocol, bool kPrefersFastGroups>
int HandleClientHello(SSL* ssl, int* alert, void* /*argument*/) {
  if (kRequiresProtocol && !FindHelloExtension(ssl, TLSEXT_TYPE_application_layer_protocol_negotiation)) {
    *alert = SSL_AD_NO_APPLICATION_PROTOCOL;
    return SSL_CLIENT_HELLO_ERROR;
  }
  if (kPrefersFastGroups) PreferFastGroups(ssl);
  // A ticket of TLS 1.2 holds the secret of the traffic, and so would end forward secrecy.
  if (HelloListsValue(ssl, TLSEXT_TYPE_supported_versions, /*length_bytes=*/1, TLS1_3_VERSION))
    SSL_clear_options(ssl, SSL_OP_NO_TICKET);
  return SSL_CLIENT_HELLO_SUCCESS;
}

SSL_client_hello_cb_fn SelectHelloHandler(bool requires_protocol, bool prefers_fast_groups) {
  if (requires_protocol)
    return prefers_fast_groups ? HandleClientHello<true, true> : HandleClientHello<true, false>;
  return prefers_fast_groups ? HandleClientHello<false, true> : HandleClientHello<false, false>;
}

template <typename Object>
std::string EncodeDer(int (*encode)(const Object*, unsigned char**), const Object* object) {
  std::string bytes(std::max(0, encode(object, nullptr)), '\0');
  auto* position = reinterpret_cast<unsigned char*>(bytes.data());
  TUSKER_CHECK(!bytes.empty() && encode(object, &position) == std::ssize(bytes));
  return bytes;
}

// The ticket keys are derived from the private key and the certificate. So a ticket outlasts a restart, and a
// resumed session has the certificate to which its client binds SCRAM.
void EnableSessionTickets(SSL_CTX* context) {
  constexpr size_t kTicketKeyBytes = 80;  // A name, an HMAC key and an AES key.
  const std::string secret = ComputeHmacSha256(EncodeDer(i2d_PrivateKey, SSL_CTX_get0_privatekey(context)),
                                               EncodeDer(i2d_X509, SSL_CTX_get0_certificate(context)));
  std::string keys;
  while (keys.size() < kTicketKeyBytes) keys += ComputeHmacSha256(secret, "session ticket keys" + keys);
  TUSKER_CHECK(SSL_CTX_set_tlsext_ticket_keys(context, keys.data(), kTicketKeyBytes) == 1);
  SSL_CTX_set_num_tickets(context, 1);
}

}  // namespace

std::string TakeOpenSslError() {
  char text[256];
  ERR_error_string_n(ERR_get_error(), text, sizeof text);
  ERR_clear_error();
  return text;
}

absl::StatusOr<TlsCertificate> TlsCertificate::Load(const std::string& certificate_path,
                                                    const std::string& key_path, ApplicationProtocol protocol,
                                                    const std::string& groups) {
  TlsCertificate certificate;
  certificate.context_.reset(CreateContext(TLS1_2_VERSION), SSL_CTX_free);
  TUSKER_RETURN_IF_ERROR(UseCertificate(certificate.context_.get(), certificate_path, key_path));
  SSL_CTX* const context = certificate.context_.get();
  certificate.end_point_hash_ = HashCertificate(SSL_CTX_get0_certificate(context));
  if (protocol.name != nullptr)
    SSL_CTX_set_alpn_select_cb(context, SelectApplicationProtocol, const_cast<char*>(protocol.name));
  if (!groups.empty() && SSL_CTX_set1_groups_list(context, groups.c_str()) != 1) {
    ERR_clear_error();
    return absl::InvalidArgumentError(
        "invalid TLS groups \"" + groups +
        "\": expected distinct OpenSSL names between colons, such as X25519:P-256");
  }
  SSL_CTX_set_client_hello_cb(context, SelectHelloHandler(protocol.is_required, groups.empty()), nullptr);
  EnableSessionTickets(context);
  return certificate;
}

std::unique_ptr<Stream> TlsCertificate::Accept(EventLoop& loop, std::unique_ptr<Stream> stream,
                                               TlsHandshakePool* handshake_pool) const {
  auto tls_stream = std::make_unique<TlsStream>(loop, std::move(stream), context_.get(), true, "");
  tls_stream->SetHandshakePool(handshake_pool);
  return tls_stream;
}

absl::StatusOr<TlsClient> TlsClient::Load(const std::string& authority_path,
                                          const std::string& certificate_path, const std::string& key_path) {
  TlsClient client;
  SSL_CTX* const context = CreateContext(TLS1_2_VERSION);
  client.context_.reset(context, SSL_CTX_free);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  if ((authority_path.empty() ? SSL_CTX_set_default_verify_paths(context)
                              : SSL_CTX_load_verify_file(context, authority_path.c_str())) != 1) {
    return absl::InvalidArgumentError("load authorities " + authority_path + ": " + TakeOpenSslError());
  }
  if (!certificate_path.empty()) TUSKER_RETURN_IF_ERROR(UseCertificate(context, certificate_path, key_path));
  if (!authority_path.empty()) RecordCertificateExpiry(authority_path);
  return client;
}

std::unique_ptr<Stream> TlsClient::Connect(EventLoop& loop, std::unique_ptr<Stream> stream,
                                           const std::string& host) const {
  return std::make_unique<TlsStream>(loop, std::move(stream), context_.get(), false, "", host);
}

std::unique_ptr<Stream> StartSharedKeyTls(EventLoop& loop, std::unique_ptr<Stream> stream, std::string key,
                                          bool is_server, int64_t key_update_bytes) {
  static SSL_CTX* const context = CreateSharedKeyContext();
  auto tls_stream = std::make_unique<TlsStream>(loop, std::move(stream), context, is_server, std::move(key));
  tls_stream->SetKeyUpdateBytes(key_update_bytes);
  return tls_stream;
}

}  // namespace tusker::io
