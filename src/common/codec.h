// Binary serialization of structs, for messages and metadata records. A struct lists its fields once:
//
//   struct Promise {
//     uint64_t volume_id = 0;
//     std::vector<Epoch> history;
//     TUSKER_FIELDS(volume_id, history)
//   };
//
// Fields may be integers, enums, bool, double, std::string, std::string_view (which points into the
// decoded input), std::vector, std::optional, std::pair and other such structs. A struct is prefixed with
// its length, so fields can be appended later: a reader skips fields that it does not know, and keeps the
// default of those that are absent.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/encoding.h"

#define TUSKER_FIELDS(...)                           \
  auto GetFields() { return std::tie(__VA_ARGS__); } \
  auto GetFields() const { return std::tie(__VA_ARGS__); }

namespace tusker {
namespace codec_internal {

template <typename T, template <typename...> class Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

}  // namespace codec_internal

template <typename T>
void AppendEncoded(std::string& output, const T& value) {
  using codec_internal::kIsInstance;
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    AppendVarint(output, static_cast<uint64_t>(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    Append<T>(output, value);
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    AppendLengthPrefixed(output, value);
  } else if constexpr (kIsInstance<T, std::vector>) {
    AppendVarint(output, value.size());
    for (const auto& element : value) AppendEncoded<typename T::value_type>(output, element);
  } else if constexpr (kIsInstance<T, std::optional>) {
    output.push_back(value.has_value() ? 1 : 0);
    if (value.has_value()) AppendEncoded(output, *value);
  } else if constexpr (kIsInstance<T, std::pair>) {
    AppendEncoded(output, value.first);
    AppendEncoded(output, value.second);
  } else {
    const size_t length_offset = output.size();
    Append<uint32_t>(output, 0);
    std::apply([&](const auto&... fields) { (AppendEncoded(output, fields), ...); }, value.GetFields());
    Store<uint32_t>(&output[length_offset], output.size() - length_offset - sizeof(uint32_t));
  }
}

template <typename T>
void ReadEncoded(ByteReader& reader, T& value) {
  using codec_internal::kIsInstance;
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    value = static_cast<T>(reader.ReadVarint());
  } else if constexpr (std::is_floating_point_v<T>) {
    value = reader.Read<T>();
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    value = reader.ReadLengthPrefixed();
  } else if constexpr (kIsInstance<T, std::vector>) {
    value.clear();
    // Each element consumes input, so a corrupt count cannot allocate without bound.
    for (uint64_t remaining = reader.ReadVarint(); remaining > 0 && reader.IsValid(); --remaining) {
      typename T::value_type element{};
      ReadEncoded(reader, element);
      value.push_back(std::move(element));
    }
  } else if constexpr (kIsInstance<T, std::optional>) {
    value.reset();
    if (reader.Read<uint8_t>() != 0) ReadEncoded(reader, value.emplace(typename T::value_type{}));
  } else if constexpr (kIsInstance<T, std::pair>) {
    ReadEncoded(reader, value.first);
    ReadEncoded(reader, value.second);
  } else {
    ByteReader body(reader.ReadBytes(reader.Read<uint32_t>()));
    std::apply([&](auto&... fields) { ((body.IsAtEnd() ? void() : ReadEncoded(body, fields)), ...); },
               value.GetFields());
    if (!body.IsValid()) reader.Invalidate();
  }
}

template <typename T>
std::string Encode(const T& value) {
  std::string output;
  AppendEncoded(output, value);
  return output;
}

// Returns nothing if `input` is malformed.
template <typename T>
std::optional<T> Decode(std::string_view input) {
  ByteReader reader(input);
  T value{};
  ReadEncoded(reader, value);
  if (!reader.IsValid() || !reader.IsAtEnd()) return std::nullopt;
  return value;
}

}  // namespace tusker
