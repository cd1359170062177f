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
    in_addr address{};
    names.append(names.empty() ? "" : ",")
        .append(inet_pton(AF_INET, host.c_str(), &address) == 1 ? "IP:" : "DNS:")
        .append(host);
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

bool SignCertificate(X509* certificate, X509* issuer, EVP_PKEY* issuer_key) {
  return issuer != nullptr && issuer_key != nullptr &&
         X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
         X509_sign(certificate, issuer_key, EVP_sha256());
}

bool SignWithAuthority(X509* certificate, const std::string& stem) {
  const Bio certificate_file(BIO_new_file((stem + ".crt").c_str(), "r"), BIO_free);
  const Bio key_file(BIO_new_file((stem + ".key").c_str(), "r"), BIO_free);
  if (certificate_file == nullptr || key_file == nullptr) return false;
  const Certificate issuer(PEM_read_bio_X509(certificate_file.get(), nullptr, nullptr, nullptr), X509_free);
  const Key issuer_key(PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  return SignCertificate(certificate, issuer.get(), issuer_key.get());
}

}  // namespace

absl::Status CreateCertificate(const CertificateRequest& request, const std::string& stem) {
  const Key key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const Certificate owner(X509_new(), X509_free);
  X509* const certificate = owner.get();
  const bool is_signed =
      key != nullptr && X509_set_version(certificate, X509_VERSION_3) &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), GetSystemRandom().GenerateUint64()) &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdateSeconds) &&
      X509_gmtime_adj(X509_getm_notAfter(certificate), kValiditySeconds) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(request.common_name.c_str()), -1, -1,
                                 0) &&
      X509_set_pubkey(certificate, key.get()) &&
      (request.hosts.empty()
           ? AddExtension(certificate, NID_basic_constraints, "critical,CA:TRUE")
           : AddExtension(certificate, NID_subject_alt_name, FormatAlternativeNames(request.hosts))) &&
      (request.authority_stem.empty() ? SignCertificate(certificate, certificate, key.get())
                                      : SignWithAuthority(certificate, request.authority_stem));
  if (!is_signed) return absl::InternalError("create certificate " + stem + ".crt: " + TakeOpenSslError());
  TUSKER_RETURN_IF_ERROR(WritePemFile(stem + ".key", [&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return WritePemFile(stem + ".crt", [&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

}  // namespace tusker::io
