// When the certificates that this process has loaded expire. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tusker::io {

// Call it after loading the PEM file at `path`.
void RecordCertificateExpiry(const std::string& path);

// By path, the Unix time in seconds at which the file's first certificate to expire does so.
std::map<std::string, int64_t> ListCertificateExpiries();

}  // namespace tusker::io
