#include "service/database_url.h"

#include "io/resolver.h"

namespace tusker::service {

std::string RequireTlsOffLoopback(const std::string& url) {
  const size_t address_offset = url.find('@') + 1;
  const std::string address = url.substr(address_offset, url.find('/', address_offset) - address_offset);
  return url.find('?') != std::string::npos || io::IsLoopbackAddress(address) ? url
                                                                              : url + "?sslmode=verify-full";
}

bool NeedsAuthority(const std::string& url) {
  return url.find("sslmode=verify-") != std::string::npos && url.find("sslrootcert=") == std::string::npos;
}

std::string GetUrlPassword(const std::string& url) {
  const std::string prefix = url.substr(0, url.find('@'));
  return prefix.substr(prefix.rfind(':') + 1);
}

std::string ReplaceDatabaseName(std::string url, const std::string& name) {
  const size_t name_offset = url.find('/', url.find('@')) + 1;
  return url.replace(name_offset, url.find('?') - name_offset, name);
}

}  // namespace tusker::service
