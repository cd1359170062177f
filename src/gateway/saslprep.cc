#include "gateway/saslprep.h"

#include <cstdlib>
#include <memory>
#include <new>

extern "C" {
#include <common/saslprep.h>
}

namespace tusker::gateway {

std::string NormalizePassword(const std::string& password) {
  char* output = nullptr;
  const pg_saslprep_rc result = pg_saslprep(password.c_str(), &output);
  const std::unique_ptr<char, decltype(&std::free)> normalized(output, std::free);
  if (result == SASLPREP_OOM) throw std::bad_alloc();
  return result == SASLPREP_SUCCESS ? normalized.get() : password;
}

}  // namespace tusker::gateway
