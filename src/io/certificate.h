// Creates the certificates of local clusters and deployments.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

namespace tusker::io {

// A stem is a path without the extension: STEM.crt is the certificate, and STEM.key its key.
struct CertificateRequest {
  std::string common_name;
  std::vector<std::string> hosts;  // Names and IP addresses. Empty for an authority.
  std::string authority_stem;      // Empty for a self-signed certificate.
};

// Writes a new P-256 key, and a certificate that is valid for ten years.
absl::Status CreateCertificate(const CertificateRequest& request, const std::string& stem);
// Signs a self-signed authority that has only basicConstraints again, with the extensions that RFC 5280
// requires. Its name and key stay, so both versions verify the same certificates.
absl::Status UpgradeAuthority(const std::string& stem);

}  // namespace tusker::io
