// The operators and functions of inet and cidr.
#include <functional>

#include "common/error.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/scalar_format.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Bits = unsigned __int128;

struct Address {
  explicit Address(Value value) {
    const InetParts parts(value);
    bit_count = static_cast<int>(8 * parts.address.size());
    prefix_bits = static_cast<int>(parts.prefix_bits);
    for (const char byte : parts.address) bits = bits << 8 | static_cast<uint8_t>(byte);
  }

  Bits GetHostMask() const {
    return prefix_bits == bit_count ? 0 : ~Bits{0} >> (128 - bit_count + prefix_bits);
  }

  // An inet of the same family.
  Value MakeValue(const FunctionCall& call, Bits new_bits, int new_prefix_bits) const {
    std::string bytes;
    for (int shift = bit_count - 8; shift >= 0; shift -= 8) bytes += static_cast<char>(new_bits >> shift);
    return MakeInet(bytes, new_prefix_bits, call.arena);
  }

  Bits bits = 0;
  int bit_count;
  int prefix_bits;
};

bool DoNetworksOverlap(const Address& left, const Address& right) {
  return left.bit_count == right.bit_count &&
         (left.bits ^ right.bits) <= (left.GetHostMask() | right.GetHostMask());
}

template <typename PrefixComparison>
bool AreNetworksNested(const Address& left, const Address& right) {
  return PrefixComparison()(left.prefix_bits, right.prefix_bits) && DoNetworksOverlap(left, right);
}

void RequireSameFamily(const Address& left, const Address& right) {
  if (left.bit_count != right.bit_count)
    ThrowError(sqlstate::kInvalidParameterValue, "cannot combine inet values of different sizes");
}

template <typename Operation>
Value CombineBits(const FunctionCall& call, const Address& left, const Address& right) {
  RequireSameFamily(left, right);
  return left.MakeValue(call, Operation()(left.bits, right.bits),
                        std::max(left.prefix_bits, right.prefix_bits));
}

template <int kSign>
Value AddOffset(const FunctionCall& call, const Address& address, int64_t offset) {
  Bits sum = 0;
  if (__builtin_add_overflow(address.bits, __int128{offset} * kSign, &sum) ||
      (address.bit_count == 32 && sum > UINT32_MAX))
    ThrowError(sqlstate::kNumericValueOutOfRange, "result is out of range");
  return address.MakeValue(call, sum, address.prefix_bits);
}

int64_t SubtractAddresses(const Address& left, const Address& right) {
  RequireSameFamily(left, right);
  return CheckInteger(kInt8, static_cast<__int128>(left.bits - right.bits));
}

Value SetPrefixLength(const FunctionCall& call, const Address& address, int64_t prefix_bits) {
  if (prefix_bits < -1 || prefix_bits > address.bit_count)
    ThrowError(sqlstate::kInvalidParameterValue, "invalid mask length: {}", prefix_bits);
  return address.MakeValue(call, address.bits,
                           prefix_bits < 0 ? address.bit_count : static_cast<int>(prefix_bits));
}

template <InetPrefix kPrefix>
std::string FormatAddress(Value address) {
  std::string text;
  FormatInet(address, kPrefix, text);
  return text;
}

// Leaves out the octets to the right of the prefix.
std::string AbbreviateNetwork(Value network) {
  std::string text = FormatAddress<InetPrefix::kNever>(network);
  const Address address(network);
  if (text.find('.') != std::string::npos) {
    for (int bits = address.bit_count - 8; bits >= std::max(address.prefix_bits, address.bit_count - 24);
         bits -= 8)
      text.resize(text.rfind('.'));
  } else if (text.ends_with("::") && address.bits != 0) {
    // The groups of the prefix, and at least two. One trailing run of zero groups stands as "::".
    const int group_count = std::max((address.prefix_bits + 15) / 16, 2);
    if (std::ranges::count(text, ':') - 1 == group_count) text.resize(text.size() - 2);
  }
  return fmt::format("{}/{}", text, address.prefix_bits);
}

Value MergeNetworks(const FunctionCall& call, const Address& left, const Address& right) {
  RequireSameFamily(left, right);
  Address merged = left;
  merged.prefix_bits = std::min(left.prefix_bits, right.prefix_bits);
  while ((left.bits ^ right.bits) > merged.GetHostMask()) --merged.prefix_bits;
  return merged.MakeValue(call, merged.bits & ~merged.GetHostMask(), merged.prefix_bits);
}

constexpr Function kFunctions[] = {
    Define<AbbreviateNetwork>("abbrev", {kCidr}, kText),
    Define<MergeNetworks>("inet_merge", {kInet, kInet}, kCidr),
    Define("network", {kInet}, kCidr,
           [](const FunctionCall& call, Value inet) { return ConvertInetToCidr(inet, call.arena); }),
    Define("set_masklen", {kCidr, kInt4}, kCidr,
           [](const FunctionCall& call, const Address& address, int64_t prefix_bits) {
             return ConvertInetToCidr(SetPrefixLength(call, address, prefix_bits), call.arena);
           }),
    Define<AreNetworksNested<std::greater<>>>("<<", {kInet, kInet}, kBool),
    Define<AreNetworksNested<std::greater_equal<>>>("<<=", {kInet, kInet}, kBool),
    Define<AreNetworksNested<std::less<>>>(">>", {kInet, kInet}, kBool),
    Define<AreNetworksNested<std::less_equal<>>>(">>=", {kInet, kInet}, kBool),
    Define<DoNetworksOverlap>("&&", {kInet, kInet}, kBool),
    Define<CombineBits<std::bit_and<>>>("&", {kInet, kInet}, kInet),
    Define<CombineBits<std::bit_or<>>>("|", {kInet, kInet}, kInet),
    Define("~", {kInet}, kInet,
           [](const FunctionCall& call, const Address& address) {
             return address.MakeValue(call, ~address.bits, address.prefix_bits);
           }),
    Define<AddOffset<1>>("+", {kInet, kInt8}, kInet),
    Define("+", {kInt8, kInet}, kInet,
           [](const FunctionCall& call, int64_t offset, const Address& address) {
             return AddOffset<1>(call, address, offset);
           }),
    Define<AddOffset<-1>>("-", {kInet, kInt8}, kInet),
    Define<SubtractAddresses>("-", {kInet, kInet}, kInt8),
    Define<FormatAddress<InetPrefix::kNever>>("host", {kInet}, kText),
    Define<FormatAddress<InetPrefix::kUnlessHost>>("abbrev", {kInet}, kText),
    Define<SetPrefixLength>("set_masklen", {kInet, kInt4}, kInet),
    Define("masklen", {kInet}, kInt4, [](const Address& address) { return address.prefix_bits; }),
    Define("family", {kInet}, kInt4, [](const Address& address) { return address.bit_count == 32 ? 4 : 6; }),
    Define("inet_same_family", {kInet, kInet}, kBool,
           [](const Address& left, const Address& right) { return left.bit_count == right.bit_count; }),
    Define("broadcast", {kInet}, kInet,
           [](const FunctionCall& call, const Address& address) {
             return address.MakeValue(call, address.bits | address.GetHostMask(), address.prefix_bits);
           }),
    Define("hostmask", {kInet}, kInet,
           [](const FunctionCall& call, const Address& address) {
             return address.MakeValue(call, address.GetHostMask(), address.bit_count);
           }),
    Define("netmask", {kInet}, kInet,
           [](const FunctionCall& call, const Address& address) {
             return address.MakeValue(call, ~address.GetHostMask(), address.bit_count);
           }),
};

}  // namespace

std::span<const Function> GetNetworkFunctions() { return kFunctions; }

}  // namespace tusker::sql
