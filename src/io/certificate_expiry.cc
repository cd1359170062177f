#include "io/certificate_expiry.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <ctime>
#include <memory>
#include <mutex>

namespace tusker::io {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string, int64_t> expiry_times;
};

Registry& GetRegistry() {
  static auto* const registry = new Registry;
  return *registry;
}

}  // namespace

void RecordCertificateExpiry(const std::string& path) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  int64_t expiry_time = INT64_MAX;
  while (X509* const certificate =
             file != nullptr ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr) {
    std::tm time{};
    if (ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time) == 1)
      expiry_time = std::min<int64_t>(expiry_time, timegm(&time));
    X509_free(certificate);
  }
  ERR_clear_error();  // The end of the file counts as an error.
  if (expiry_time == INT64_MAX) return;
  const std::lock_guard lock(GetRegistry().mutex);
  GetRegistry().expiry_times[path] = expiry_time;
}

std::map<std::string, int64_t> ListCertificateExpiries() {
  const std::lock_guard lock(GetRegistry().mutex);
  return GetRegistry().expiry_times;
}

}  // namespace tusker::io
