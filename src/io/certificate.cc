#include "io/certificate.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/status.h"
#include "io/disk.h"
#include "io/random.h"
#include "io/tls.h"

namespace tusker::io {
namespace {

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using KeyId = std::unique_ptr<ASN1_OCTET_STRING, decltype(&ASN1_OCTET_STRING_free)>;

constexpr char kAuthorityKeyUsage[] = "critical,keyCertSign,cRLSign";
constexpr long kValiditySeconds = 10L * 365 * 24 * 3600;
// The clock of a machine that checks a new certificate may be behind.
constexpr long kBackdateSeconds = 24L * 3600;

bool AddExtension(X509* certificate, int id, const std::string& value) {
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, id, value.c_str()), X509_EXTENSION_free);
  return extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1;
}

std::string FormatAlternativeNames(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    in6_addr address{};
    const bool is_address =
        inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1;
    names.append(names.empty() ? "" : ",").append(is_address ? "IP:" : "DNS:").append(host);
  }
  return names;
}

absl::Status WritePemFile(const std::string& path, const std::function<int(BIO*)>& write) {
  const Bio bio(BIO_new(BIO_s_mem()), BIO_free);
  if (write(bio.get()) == 0) return absl::InternalError(TakeOpenSslError());
  char* text;
  const size_t length = BIO_get_mem_data(bio.get(), &text);
  return ReplaceFile(GetSystemDisk(), path, {text, length});
}

// As in RFC 5280, 4.2.1.2. Returns null on failure.
KeyId HashPublicKey(const X509* certificate) {
  unsigned char hash[EVP_MAX_MD_SIZE];
  unsigned length = 0;
  KeyId key_id(ASN1_OCTET_STRING_new(), ASN1_OCTET_STRING_free);
  if (key_id != nullptr && !(X509_pubkey_digest(certificate, EVP_sha1(), hash, &length) &&
                             ASN1_OCTET_STRING_set(key_id.get(), hash, static_cast<int>(length))))
    key_id.reset();
  return key_id;
}

KeyId GetKeyId(X509* certificate) {
  if (const ASN1_OCTET_STRING* stored = X509_get0_subject_key_id(certificate))
    return {ASN1_OCTET_STRING_dup(stored), ASN1_OCTET_STRING_free};
  return HashPublicKey(certificate);
}

bool SignCertificate(X509* certificate, X509* issuer, EVP_PKEY* issuer_key) {
  if (issuer == nullptr || issuer_key == nullptr) return false;
  const KeyId subject_key_id = HashPublicKey(certificate);
  const KeyId issuer_key_id = issuer == certificate ? HashPublicKey(issuer) : GetKeyId(issuer);
  AUTHORITY_KEYID authority_key_id{.keyid = issuer_key_id.get()};
  return subject_key_id != nullptr && issuer_key_id != nullptr &&
         X509_add1_ext_i2d(certificate, NID_subject_key_identifier, subject_key_id.get(), 0,
                           X509V3_ADD_DEFAULT) == 1 &&
         X509_add1_ext_i2d(certificate, NID_authority_key_identifier, &authority_key_id, 0,
                           X509V3_ADD_DEFAULT) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                                 GetSystemRandom().GenerateUint64() | 1) &&
         X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
         X509_sign(certificate, issuer_key, EVP_sha256());
}

// Both return null on failure.
Certificate ReadCertificate(const std::string& stem) {
  const Bio file(BIO_new_file((stem + ".crt").c_str(), "r"), BIO_free);
  return {file != nullptr ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free};
}

Key ReadKey(const std::string& stem) {
  const Bio file(BIO_new_file((stem + ".key").c_str(), "r"), BIO_free);
  return {file != nullptr ? PEM_read_bio_PrivateKey(file.get(), nullptr, nullptr, nullptr) : nullptr,
          EVP_PKEY_free};
}

bool SignWithAuthority(X509* certificate, const std::string& stem) {
  return SignCertificate(certificate, ReadCertificate(stem).get(), ReadKey(stem).get());
}

absl::Status WriteCertificate(X509* certificate, const std::string& stem) {
  return WritePemFile(stem + ".crt", [&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

}  // namespace

absl::Status CreateCertificate(const CertificateRequest& request, const std::string& stem) {
  const Key key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const Certificate owner(X509_new(), X509_free);
  X509* const certificate = owner.get();
  const bool is_signed =
      key != nullptr && X509_set_version(certificate, X509_VERSION_3) &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdateSeconds) &&
      X509_gmtime_adj(X509_getm_notAfter(certificate), kValiditySeconds) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(request.common_name.c_str()), -1, -1,
                                 0) &&
      X509_set_pubkey(certificate, key.get()) &&
      (request.hosts.empty()
           ? AddExtension(certificate, NID_basic_constraints, "critical,CA:TRUE") &&
                 AddExtension(certificate, NID_key_usage, kAuthorityKeyUsage)
           : AddExtension(certificate, NID_subject_alt_name, FormatAlternativeNames(request.hosts)) &&
                 AddExtension(certificate, NID_ext_key_usage, "serverAuth,clientAuth")) &&
      (request.authority_stem.empty() ? SignCertificate(certificate, certificate, key.get())
                                      : SignWithAuthority(certificate, request.authority_stem));
  if (!is_signed) return absl::InternalError("create certificate " + stem + ".crt: " + TakeOpenSslError());
  TUSKER_RETURN_IF_ERROR(WritePemFile(stem + ".key", [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return WriteCertificate(certificate, stem);
}

absl::Status UpgradeAuthority(const std::string& stem) {
  const Certificate owner = ReadCertificate(stem);
  X509* const certificate = owner.get();
  if (certificate != nullptr &&
      (X509_get_ext_count(certificate) != 1 ||
       X509_NAME_cmp(X509_get_issuer_name(certificate), X509_get_subject_name(certificate)) != 0))
    return absl::OkStatus();
  if (certificate == nullptr || !AddExtension(certificate, NID_key_usage, kAuthorityKeyUsage) ||
      !SignCertificate(certificate, certificate, ReadKey(stem).get()))
    return absl::InternalError("upgrade certificate " + stem + ".crt: " + TakeOpenSslError());
  return WriteCertificate(certificate, stem);
}

}  // namespace tusker::io
