// Hashes, encodings of bytea, and the functions of uuid and pg_lsn.
#include <openssl/evp.h>

#include <bit>

#include "common/error.h"
#include "io/random.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/digest.h"
#include "sql/types/format.h"
#include "sql/types/numeric.h"
#include "sql/types/scalar_format.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Bytes = std::string_view;

template <DigestAlgorithm kAlgorithm>
Bytes ComputeDigestValue(const FunctionCall& call, Bytes bytes) {
  return call.arena.Copy(ComputeDigest(kAlgorithm, {bytes}));
}

Bytes ComputeMd5(const FunctionCall& call, Bytes bytes) {
  std::string text;
  AppendHex(ComputeDigest(DigestAlgorithm::kMd5, {bytes}), text);
  return call.arena.Copy(text);
}

// Bob Jenkins's lookup3, with PostgreSQL's initial state and tail. Applications derive advisory lock keys and
// shard numbers from hashtext(), so the values must be the same.
uint64_t ComputeLookup3(Bytes bytes, std::optional<uint64_t> seed) {
  std::array<uint32_t, 3> state;
  state.fill(0x9e3779b9 + static_cast<uint32_t>(bytes.size()) + 3'923'095);
  const auto mix = [&state] {
    size_t index = 0;
    for (const int rotation : {4, 6, 8, 16, 19, 4}) {
      uint32_t& previous = state[(index + 2) % 3];
      state[index % 3] = (state[index % 3] - previous) ^ std::rotl(previous, rotation);
      previous += state[++index % 3];
    }
  };
  if (seed.value_or(0) != 0) {
    state[0] += static_cast<uint32_t>(*seed >> 32);
    state[1] += static_cast<uint32_t>(*seed);
    mix();
  }
  for (; bytes.size() >= 12; bytes.remove_prefix(12)) {
    for (size_t index = 0; index < 3; ++index) state[index] += Load<uint32_t>(bytes.data() + 4 * index);
    mix();
  }
  char tail[12] = {};
  std::copy(bytes.begin(), bytes.end(), tail);
  for (size_t index = 0; index < 3; ++index)
    state[index] += Load<uint32_t>(tail + 4 * index) << (index == 2 ? 8 : 0);
  size_t index = 2;
  for (const int rotation : {14, 11, 25, 16, 4, 14, 24}) {
    const uint32_t previous = state[(index + 2) % 3];
    state[index % 3] = (state[index % 3] ^ previous) - std::rotl(previous, rotation);
    ++index;
  }
  return (uint64_t{state[1]} << 32) | state[2];
}

int32_t HashText(Bytes bytes) { return static_cast<int32_t>(ComputeLookup3(bytes, {})); }

uint64_t HashIntegerExtended(int64_t value, std::optional<uint64_t> seed) {
  const auto folded = static_cast<uint32_t>(value ^ ((value < 0 ? ~value : value) >> 32));
  return ComputeLookup3({reinterpret_cast<const char*>(&folded), sizeof folded}, seed);
}

int32_t HashSqlInteger(int64_t value) { return static_cast<int32_t>(HashIntegerExtended(value, {})); }

[[noreturn]] void ThrowUnknownEncoding(Bytes name) {
  ThrowError(sqlstate::kInvalidParameterValue, "unrecognized encoding: \"{}\"", name);
}

std::string Encode(Bytes bytes, Bytes encoding) {
  std::string text;
  if (EqualsIgnoringCase(encoding, "hex")) {
    ReserveScratchMemory(2 * bytes.size());
    AppendHex(bytes, text);
  } else if (EqualsIgnoringCase(encoding, "base64")) {
    constexpr size_t kLineBytes = 57;
    for (size_t offset = 0; offset < bytes.size(); offset += kLineBytes) {
      const Bytes line = bytes.substr(offset, kLineBytes);
      unsigned char buffer[80];
      const int size = EVP_EncodeBlock(buffer, reinterpret_cast<const unsigned char*>(line.data()),
                                       static_cast<int>(line.size()));
      text.append(reinterpret_cast<const char*>(buffer), size);
      if (line.size() == kLineBytes) text += '\n';
    }
  } else if (EqualsIgnoringCase(encoding, "escape")) {
    for (const char byte : bytes) {
      if (byte == 0 || (byte & 0x80) != 0) {
        ReserveScratchMemory(text.size());
        text += fmt::format("\\{:03o}", static_cast<uint8_t>(byte));
      } else {
        text.append(byte == '\\' ? 2 : 1, byte);
      }
    }
  } else {
    ThrowUnknownEncoding(encoding);
  }
  return text;
}

Value Decode(const FunctionCall& call, Bytes text, Bytes encoding) {
  if (EqualsIgnoringCase(encoding, "hex")) return ParseHex(text, call.arena);
  if (EqualsIgnoringCase(encoding, "escape")) {
    if (text.starts_with("\\x")) ThrowInvalidSyntax("bytea", text);
    return ParseBytea(text, call.arena);
  }
  if (!EqualsIgnoringCase(encoding, "base64")) ThrowUnknownEncoding(encoding);
  std::string digits(text);
  std::erase_if(digits, IsSpace);
  const size_t padding_size = digits.size() - std::min(digits.find('='), digits.size());
  char* bytes = call.arena.Allocate(digits.size());
  const int size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes),
                      reinterpret_cast<const unsigned char*>(digits.data()), static_cast<int>(digits.size()));
  if (size != static_cast<int>(digits.size() / 4 * 3) || digits.size() % 4 != 0 || padding_size > 2) {
    ThrowError(sqlstate::kInvalidParameterValue, "invalid base64 sequence");
  }
  return Value::FromBytes({bytes, size - padding_size});
}

Bytes ConvertEncoding(Bytes bytes, Bytes encoding) {
  if (!ContainsWord("utf8 utf-8 unicode", ToLowerCase(encoding)))
    ThrowNotSupported(fmt::format("conversion of encoding \"{}\"", encoding));
  ValidateUtf8(bytes);
  return bytes;
}

uint8_t GetByte(Bytes bytes, int64_t index) {
  if (static_cast<size_t>(index) >= bytes.size()) {
    ThrowError(sqlstate::kArraySubscriptError, "index {} out of valid range, 0..{}", index,
               std::ssize(bytes) - 1);
  }
  return bytes[index];
}

std::string SetByte(Bytes bytes, int64_t index, int64_t byte) {
  GetByte(bytes, index);
  std::string result(bytes);
  result[index] = static_cast<char>(byte);
  return result;
}

Value SubtractLsns(const FunctionCall& call, Value left, Value right) {
  return MakeNumeric(Int128{GetLsn(left)} - GetLsn(right), 0, call.arena);
}

constexpr Function kFunctions[] = {
    Define<SubtractLsns>("-", {kPgLsn, kPgLsn}, kNumeric),
    Define<SubtractLsns>("pg_wal_lsn_diff", {kPgLsn, kPgLsn}, kNumeric),
    Define<ComputeMd5>("md5", {kText}, kText),
    Define<ComputeMd5>("md5", {kBytea}, kText),
    Define<ComputeDigestValue<DigestAlgorithm::kSha224>>("sha224", {kBytea}, kBytea),
    Define<ComputeDigestValue<DigestAlgorithm::kSha256>>("sha256", {kBytea}, kBytea),
    Define<ComputeDigestValue<DigestAlgorithm::kSha384>>("sha384", {kBytea}, kBytea),
    Define<ComputeDigestValue<DigestAlgorithm::kSha512>>("sha512", {kBytea}, kBytea),
    Define<HashText>("hashtext", {kText}, kInt4),
    Define<ComputeLookup3>("hashtextextended", {kText, kInt8}, kInt8),
    Define<HashSqlInteger>("hashint2", {kInt2}, kInt4),
    Define<HashSqlInteger>("hashint4", {kInt4}, kInt4),
    Define<HashSqlInteger>("hashint8", {kInt8}, kInt4),
    Define<HashIntegerExtended>("hashint4extended", {kInt4, kInt8}, kInt8),
    Define<HashIntegerExtended>("hashint8extended", {kInt8, kInt8}, kInt8),
    Define<HashText>("uuid_hash", {kUuid}, kInt4),
    Define<Encode>("encode", {kBytea, kText}, kText),
    Define<Decode>("decode", {kText, kText}, kBytea),
    Define<ConvertEncoding>("convert_to", {kText, kName}, kBytea).Stable(),
    Define<ConvertEncoding>("convert_from", {kBytea, kName}, kText).Stable(),
    Define<GetByte>("get_byte", {kBytea, kInt4}, kInt4),
    Define<SetByte>("set_byte", {kBytea, kInt4, kInt4}, kBytea),
    Define<GenerateRandomUuid>("gen_random_uuid", {}, kUuid).Volatile(),
};

}  // namespace

std::string MakeUuid(std::string bytes, int version) {
  bytes.resize(kUuidBytes);
  bytes[6] = static_cast<char>((bytes[6] & 0x0f) | (version << 4));
  bytes[8] = static_cast<char>((bytes[8] & 0x3f) | 0x80);
  return bytes;
}

std::string GenerateRandomUuid() { return MakeUuid(io::GetSystemRandom().GenerateBytes(kUuidBytes), 4); }

std::span<const Function> GetBinaryFunctions() { return kFunctions; }

}  // namespace tusker::sql
