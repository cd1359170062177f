#include "common/error.h"

#include <iterator>

namespace tusker {
namespace {

constexpr size_t kMaxErrorFieldBytes = 64 << 10;

}  // namespace

std::string_view TruncateErrorField(std::string_view text) {
  if (text.size() <= kMaxErrorFieldBytes) return text;
  size_t length = kMaxErrorFieldBytes;
  while (length > 0 && (text[length] & 0xc0) == 0x80) --length;
  return text.substr(0, length);
}

void ThrowFormattedError(SqlState state, fmt::string_view format, fmt::format_args arguments) {
  // A message may quote a value of any size, and is copied several times on its way to the client.
  std::string message;
  fmt::vformat_to_n(std::back_inserter(message), kMaxErrorFieldBytes + 1, format, arguments);
  if (message.size() > kMaxErrorFieldBytes) message = std::string(TruncateErrorField(message));
  throw Error(state, std::move(message));
}

void ThrowNotSupported(std::string_view feature) {
  ThrowError(sqlstate::kFeatureNotSupported, "{} is not supported", feature);
}

}  // namespace tusker
