#include "common/data_keys.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/crypto.h"

namespace tusker {
namespace {

std::string MakeKeyLine(char digit) { return std::string(64, digit) + "\n"; }

std::string SealText(const DataKeys& keys, uint64_t binding, const std::string& text) {
  std::string envelope = text + std::string(DataKeys::GetTrailerBytes(keys.GetCurrentId()), '\0');
  keys.SealEnvelope(binding, envelope.data(), text.size());
  return envelope;
}

// Test case 14 of the GCM specification.
TEST(CipherTest, MatchesTheSpecification) {
  std::string sealed(32, '\0');
  Cipher(std::string(32, '\0')).Encrypt(0, std::string(16, '\0'), sealed.data());
  EXPECT_EQ(EncodeHex(sealed), "cea7403d4d606b6e074ec5d3baf39d18d0d1c8a799996bf0265b98b5d48ab919");
}

// The format is permanent. These values are from the HKDF and AES-GCM of Python's `cryptography`.
TEST(DataKeysTest, OpensAStoredEnvelope) {
  const DataKeys keys =
      DataKeys::Parse("000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f").value();
  ASSERT_EQ(keys.GetCurrentId(), 37441689);
  const std::string envelope =
      absl::HexStringToBytes("b3235db69cf503455a9a827e2a5d03a423190d8f046465666768696a6b6c6d6e6f70717273");
  std::string buffer;
  EXPECT_EQ(keys.OpenEnvelope(keys.GetCurrentId(), 0x0102030405060708, envelope, buffer), "a row");
}

TEST(DataKeysTest, AcceptsFilesAsEditorsSaveThem) {
  const auto keys = DataKeys::Parse("\xef\xbb\xbf# keys\r\n\r\n " + std::string(64, 'A') + " # new\r\n" +
                                    std::string(64, 'b'));
  EXPECT_EQ(keys.value().GetCurrentId(), DataKeys::Parse(MakeKeyLine('a')).value().GetCurrentId());
  EXPECT_TRUE(keys->CheckKeyId("", DataKeys::Parse(MakeKeyLine('b')).value().GetCurrentId()).ok());
}

TEST(DataKeysTest, NamesAnInvalidLineWithoutItsContents) {
  for (const std::string& line : {std::string(63, 'b'), std::string(65, 'b'), std::string(63, 'b') + "g"}) {
    const std::string message(DataKeys::Parse(MakeKeyLine('a') + line).status().message());
    EXPECT_THAT(message,
                testing::AllOf(testing::HasSubstr("line 2"), testing::Not(testing::HasSubstr("bbb"))));
  }
  EXPECT_FALSE(DataKeys::Parse("# no key\n").ok());
}

TEST(DataKeysTest, OpensAnEnvelopeOnlyWithItsKeyAndBindingAndAllOfItsBytes) {
  const DataKeys old_keys = DataKeys::Parse(MakeKeyLine('a')).value();
  const DataKeys both_keys = DataKeys::Parse(MakeKeyLine('b') + MakeKeyLine('a')).value();
  const DataKeys new_keys = DataKeys::Parse(MakeKeyLine('b')).value();
  const uint32_t key_id = old_keys.GetCurrentId();
  std::string buffer;
  for (const std::string text : {"", "a row of a table"}) {
    const std::string envelope = SealText(old_keys, 7, text);
    EXPECT_NE(envelope.substr(0, 16), SealText(old_keys, 7, text).substr(0, 16));
    EXPECT_EQ(both_keys.OpenEnvelope(key_id, 8, envelope, buffer), std::nullopt);
    EXPECT_EQ(new_keys.OpenEnvelope(key_id, 7, envelope, buffer), std::nullopt);
    for (size_t index = 0; index < envelope.size(); ++index) {
      std::string damaged = envelope;
      damaged[index] ^= 1;
      EXPECT_EQ(old_keys.OpenEnvelope(key_id, 7, damaged, buffer), std::nullopt);
      EXPECT_EQ(old_keys.OpenEnvelope(key_id, 7, envelope.substr(0, index), buffer), std::nullopt);
    }
    EXPECT_EQ(both_keys.OpenEnvelope(key_id, 7, envelope, buffer), text);
  }
}

}  // namespace
}  // namespace tusker
