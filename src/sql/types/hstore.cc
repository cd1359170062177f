#include "sql/types/hstore.h"

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/format.h"
#include "sql/types/scalar_format.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

class HstoreParser {
 public:
  HstoreParser(std::string_view text, memory::Arena& arena)
      : text_(text), output_(arena.Allocate(text.size() + 1)), builder_(arena) {}

  Value Parse() {
    while (SkipSpace()) {
      const std::string_view key = ReadString('=');
      SkipSpace();
      RequireCharacter('=');
      RequireCharacter('>');
      if (!SkipSpace()) ThrowSyntaxError();
      const bool is_quoted = text_[position_] == '"';
      const std::string_view value = ReadString(',');
      builder_.AddPair(key,
                       !is_quoted && EqualsIgnoringCase(value, "null") ? Value() : Value::FromBytes(value));
      if (SkipSpace()) RequireCharacter(',');
    }
    return builder_.Finish();
  }

 private:
  [[noreturn]] void ThrowSyntaxError() const {
    if (position_ == text_.size())
      ThrowError(sqlstate::kSyntaxError, "syntax error in hstore: unexpected end of string");
    ThrowError(sqlstate::kSyntaxError, "syntax error in hstore, near \"{}\" at position {}",
               text_.substr(position_, GetCharacterSize(text_[position_])), position_);
  }

  // Returns false at the end of the text.
  bool SkipSpace() {
    while (position_ < text_.size() && IsSpace(text_[position_])) ++position_;
    return position_ < text_.size();
  }

  void RequireCharacter(char expected) {
    if (position_ == text_.size() || text_[position_] != expected) ThrowSyntaxError();
    ++position_;
  }

  // Without quotes, a string ends before white space, or before a `delimiter` other than its first character.
  std::string_view ReadString(char delimiter) {
    const bool is_quoted = text_[position_] == '"';
    if (delimiter == '=' && text_[position_] == '=') ThrowSyntaxError();
    if (is_quoted) ++position_;
    const char* start = output_;
    for (; position_ < text_.size(); *output_++ = text_[position_++]) {
      const char byte = text_[position_];
      if (is_quoted ? byte == '"' : IsSpace(byte) || (byte == delimiter && output_ != start)) break;
      if (byte == '\\' && ++position_ == text_.size()) ThrowSyntaxError();
    }
    if (is_quoted) RequireCharacter('"');
    return {start, static_cast<size_t>(output_ - start)};
  }

  const std::string_view text_;
  size_t position_ = 0;
  char* output_;  // Receives the strings without their escapes.
  HstoreBuilder builder_;
};

void AppendQuoted(std::string_view text, std::string& output) {
  ReserveScratchMemory(output.size() + text.size());
  output += '"';
  for (const char byte : text) {
    if (byte == '"' || byte == '\\') output += '\\';
    output += byte;
  }
  output += '"';
}

}  // namespace

void HstoreBuilder::AddPair(std::string_view key, Value value) {
  entries_.Append(Value::FromBytes(key), arena_);
  entries_.Append(value, arena_);
}

void HstoreBuilder::AddPairs(JsonbView hstore) {
  for (size_t index = 0; index < hstore.GetSize(); ++index)
    AddPair(hstore.GetKey(index), GetHstoreValue(hstore.GetChild(index)));
}

Value HstoreBuilder::Finish() {
  const std::span<const Value> entries = entries_.GetValues();
  JsonbBuilder builder;  // It keeps the last duplicate.
  builder.BeginContainer(JsonKind::kObject);
  for (size_t end = entries.size(); end > 0; end -= 2) {
    builder.AddKey(entries[end - 2].GetBytes());
    entries[end - 1].IsNull() ? builder.AddLiteral(JsonKind::kNull)
                              : builder.AddString(entries[end - 1].GetBytes());
  }
  builder.EndContainer();
  return builder.Finish(arena_);
}

Value ParseHstore(std::string_view text, memory::Arena& arena) { return HstoreParser(text, arena).Parse(); }

// On the wire: the number of pairs, then each key and value after its length.
Value ParseHstoreBinary(std::string_view bytes, memory::Arena& arena) {
  HstoreBuilder builder(arena);
  for (uint32_t count = ConsumeBinaryInteger(bytes, "hstore"); count > 0; --count) {
    const std::optional<std::string_view> key = ConsumeBinaryField(bytes, "hstore");
    if (!key) ThrowError(sqlstate::kNullValueNotAllowed, "null value not allowed for hstore key");
    const std::optional<std::string_view> value = ConsumeBinaryField(bytes, "hstore");
    ValidateUtf8(*key);
    ValidateUtf8(value.value_or(""));
    builder.AddPair(*key, value ? Value::FromBytes(*value) : Value());
  }
  if (!bytes.empty()) ThrowInvalidBinary("hstore");
  return builder.Finish();
}

void FormatHstore(JsonbView hstore, std::string& output) {
  for (size_t index = 0; index < hstore.GetSize(); ++index) {
    if (index > 0) output += ", ";
    AppendQuoted(hstore.GetKey(index), output);
    const Value value = GetHstoreValue(hstore.GetChild(index));
    output += value.IsNull() ? "=>NULL" : "=>";
    if (!value.IsNull()) AppendQuoted(value.GetBytes(), output);
  }
}

void FormatHstoreBinary(JsonbView hstore, std::string& output) {
  TypeContext context;
  AppendBigEndian<uint32_t>(output, hstore.GetSize());
  for (size_t index = 0; index < hstore.GetSize(); ++index) {
    AppendBinaryWithLength(oid::kText, Value::FromBytes(hstore.GetKey(index)), context, output);
    AppendBinaryWithLength(oid::kText, GetHstoreValue(hstore.GetChild(index)), context, output);
  }
}

}  // namespace tusker::sql
