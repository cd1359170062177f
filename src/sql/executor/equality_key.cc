#include "sql/executor/equality_key.h"

#include <algorithm>

#include "common/encoding.h"
#include "sql/types/key.h"

namespace tusker::sql {
namespace {

// A word that differs for any two strings of the same length, which is from 1 to 7.
uint64_t PackShortBytes(std::string_view bytes) {
  if (bytes.size() >= 4)
    return Load<uint32_t>(bytes.data()) | uint64_t{Load<uint32_t>(bytes.end() - 4)} << 32;
  return Load<uint8_t>(bytes.data()) | Load<uint8_t>(&bytes[bytes.size() / 2]) << 8 |
         Load<uint8_t>(&bytes.back()) << 16;
}

}  // namespace

EqualityKey& EqualityKey::operator=(const EqualityKey& other) {
  if (this == &other) return *this;
  Clear();
  std::copy_n(other.words_, other.word_count_, Extend(other.word_count_));
  return *this;
}

void EqualityKey::Reserve(size_t capacity) {
  auto words = std::make_unique_for_overwrite<uint64_t[]>(capacity);
  std::copy_n(words_, word_count_, words.get());
  allocated_words_ = std::move(words);
  words_ = allocated_words_.get();
  capacity_ = capacity;
}

void EqualityKey::AppendOther(Representation representation, Value value) {
  if (value.IsNull() || representation == Representation::kInteger) {
    uint64_t* words = Extend(2);
    words[0] = kEscape;
    words[1] = value.IsNull() ? 0 : 1;
  } else if (representation == Representation::kText || representation == Representation::kBytes) {
    AppendBytes(value.GetBytes());
  } else {
    ordered_key_.clear();
    AppendKey(representation, value, {}, ordered_key_);
    AppendBytes(ordered_key_);
  }
}

// The length, then the bytes. The last word overlaps the one before it.
void EqualityKey::AppendBytes(std::string_view bytes) {
  uint64_t* words = Extend(1 + (bytes.size() + 7) / 8);
  *words++ = bytes.size();
  if (bytes.size() < 8) {
    if (!bytes.empty()) *words = PackShortBytes(bytes);
    return;
  }
  for (size_t offset = 0; offset + 8 < bytes.size(); offset += 8)
    *words++ = Load<uint64_t>(bytes.data() + offset);
  *words = Load<uint64_t>(bytes.end() - 8);
}

}  // namespace tusker::sql
