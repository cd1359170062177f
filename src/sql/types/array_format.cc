// The text and binary formats of arrays.
#include <algorithm>
#include <charconv>
#include <vector>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/array.h"
#include "sql/types/format.h"
#include "sql/types/scalar_format.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"
#include "sql/types/value_list.h"

namespace tusker::sql {
namespace {

bool IsVectorType(Oid type) { return type == oid::kInt2Vector || type == oid::kOidVector; }

// Reads [lower:upper]...={...}. The recursion is bounded by kMaxArrayDimensions.
class ArrayParser {
 public:
  ArrayParser(Type element_type, std::string_view text, TypeContext& context, memory::Arena& arena)
      : element_type_(element_type), text_(text), rest_(TrimSpace(text)), context_(context), arena_(arena) {}

  Value Parse() {
    std::vector<ArrayDimension> bounds;
    while (Consume('[')) {
      CheckDimensionCount(bounds.size() + 1);
      int64_t lower = 1;
      int64_t upper = ParseBound();
      if (Consume(':')) lower = std::exchange(upper, ParseBound());
      if (upper < lower)
        ThrowError(sqlstate::kArraySubscriptError, "upper bound cannot be less than lower bound");
      if (!Consume(']') || upper - lower >= INT32_MAX) Fail();
      bounds.push_back({static_cast<int32_t>(upper - lower + 1), static_cast<int32_t>(lower)});
    }
    if ((!bounds.empty() && !Consume('=')) || !Consume('{')) Fail();
    ParseList(0);
    const auto has_same_length = [](ArrayDimension left, ArrayDimension right) {
      return left.length == right.length;
    };
    if (bounds.empty()) bounds = dimensions_;
    if (!rest_.empty() ||
        !std::equal(bounds.begin(), bounds.end(), dimensions_.begin(), dimensions_.end(), has_same_length))
      Fail();
    return MakeArray(element_type_.oid, elements_.GetValues(), bounds, arena_);
  }

 private:
  [[noreturn]] void Fail() const {
    ThrowError(sqlstate::kInvalidTextRepresentation, "malformed array literal: \"{}\"", text_);
  }

  static void CheckDimensionCount(size_t count) {
    if (count <= kMaxArrayDimensions) return;
    ThrowError(sqlstate::kProgramLimitExceeded,
               "number of array dimensions ({}) exceeds the maximum allowed ({})", count,
               kMaxArrayDimensions);
  }

  bool Consume(char expected) {
    rest_ = TrimSpace(rest_);
    if (!rest_.starts_with(expected)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  int64_t ParseBound() {
    int32_t bound = 0;
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), bound);
    if (error != std::errc()) Fail();
    rest_.remove_prefix(end - rest_.begin());
    return bound;
  }

  // The opening brace has been consumed.
  void ParseList(size_t depth) {
    CheckDimensionCount(depth + 1);
    if (depth == dimensions_.size()) dimensions_.push_back({-1, 1});
    int32_t length = 0;
    if (!Consume('}')) {
      do {
        const bool is_nested = Consume('{');
        if (!is_nested && !element_depth_) element_depth_ = depth;
        if (is_nested ? element_depth_ == depth : element_depth_ != depth || dimensions_.size() != depth + 1)
          Fail();
        if (is_nested) {
          ParseList(depth + 1);
        } else {
          elements_.Append(ParseElement(), arena_);
        }
        ++length;
      } while (Consume(','));
      if (!Consume('}')) Fail();
    }
    if (depth > 0 && length == 0) Fail();
    if (dimensions_[depth].length >= 0 && dimensions_[depth].length != length) Fail();
    dimensions_[depth].length = length;
  }

  char ReadByte() {
    if (rest_.empty()) Fail();
    const char byte = rest_[0];
    rest_.remove_prefix(1);
    return byte;
  }

  Value ParseElement() {
    element_.clear();
    if (Consume('"')) {
      for (char byte = ReadByte(); byte != '"'; byte = ReadByte())
        element_ += byte == '\\' ? ReadByte() : byte;
    } else {
      bool has_escape = false;
      size_t size_without_space = 0;
      while (!rest_.starts_with(',') && !rest_.starts_with('}')) {
        const char byte = ReadByte();
        if (byte == '{' || byte == '"') Fail();
        has_escape |= byte == '\\';
        element_ += byte == '\\' ? ReadByte() : byte;
        if (!IsSpace(byte)) size_without_space = element_.size();
      }
      element_.resize(size_without_space);
      if (element_.empty()) Fail();
      if (!has_escape && EqualsIgnoringCase(element_, "null")) return Value::Null();
    }
    return ParseText(element_type_, element_, context_, arena_).CopyTo(arena_);
  }

  const Type element_type_;
  const std::string_view text_;
  std::string_view rest_;
  TypeContext& context_;
  memory::Arena& arena_;
  std::vector<ArrayDimension> dimensions_;  // A length is -1 until the first list of that depth ends.
  std::optional<size_t> element_depth_;
  ValueList elements_;
  std::string element_;
};

void AppendQuotedElement(std::string_view text, std::string& output) {
  if (!text.empty() && text.find_first_of("\"\\{}, \t\n\r\v\f") == std::string_view::npos &&
      !EqualsIgnoringCase(text, "null")) {
    output += text;
    return;
  }
  output += '"';
  for (const char byte : text) {
    if (byte == '"' || byte == '\\') output += '\\';
    output += byte;
  }
  output += '"';
}

void FormatDimension(const ArrayView& array, size_t depth, size_t& element_index, TypeContext& context,
                     std::string& output) {
  output += '{';
  std::string text;
  for (int32_t index = 0; index < array.GetDimensions()[depth].length; ++index) {
    if (index > 0) output += ',';
    if (depth + 1 < array.GetDimensions().size()) {
      FormatDimension(array, depth + 1, element_index, context, output);
    } else if (const Value element = array.GetElement(element_index++); element.IsNull()) {
      output += "NULL";
    } else {
      text.clear();
      FormatText(array.GetElementType(), element, context, text);
      AppendQuotedElement(text, output);
      ReserveScratchMemory(output.size());
    }
  }
  output += '}';
}

}  // namespace

Value ParseArrayText(Type type, std::string_view text, TypeContext& context, memory::Arena& arena) {
  const Oid element_type = GetElementType(type.oid);
  if (!IsVectorType(type.oid)) return ArrayParser({element_type, type.typmod}, text, context, arena).Parse();
  ValueList elements;
  for (text = TrimSpace(text); !text.empty();) {
    const std::string_view word = text.substr(0, text.find(' '));
    elements.Append(Value::FromInteger(ParseInteger(element_type, word)), arena);
    text = TrimSpace(text.substr(word.size()));
  }
  return MakeVector(element_type, elements.GetValues(), arena);
}

void FormatArrayText(Oid type, Value array, TypeContext& context, std::string& output) {
  const ArrayView view(array);
  if (IsVectorType(type)) {
    for (size_t index = 0; index < view.GetElementCount(); ++index) {
      if (index > 0) output += ' ';
      AppendInteger(view.GetElement(index).GetInteger(), output);
    }
    return;
  }
  const std::span<const ArrayDimension> dimensions = view.GetDimensions();
  if (dimensions.empty()) {
    output += "{}";
    return;
  }
  if (std::any_of(dimensions.begin(), dimensions.end(),
                  [](ArrayDimension dimension) { return dimension.lower_bound != 1; })) {
    for (const auto [length, lower_bound] : dimensions)
      output += fmt::format("[{}:{}]", lower_bound, lower_bound + length - 1);
    output += '=';
  }
  size_t element_index = 0;
  FormatDimension(view, 0, element_index, context, output);
}

// On the wire: the dimension count, whether an element is NULL, the element type, the dimensions, the
// elements.
Value ParseArrayBinary(Type type, std::string_view bytes, TypeContext& context, memory::Arena& arena) {
  const Oid element_type = GetElementType(type.oid);
  ByteReader reader(bytes);
  const auto dimension_count = reader.ReadBigEndian<uint32_t>();
  const auto flags = reader.ReadBigEndian<uint32_t>();
  const auto sent_type = reader.ReadBigEndian<Oid>();
  if (!reader.IsValid() || dimension_count > kMaxArrayDimensions || flags > 1) ThrowInvalidBinary("array");
  if (sent_type != element_type && (sent_type < oid::kFirstUser || element_type < oid::kFirstUser)) {
    ThrowError(sqlstate::kDatatypeMismatch, "binary data has array element type {} instead of expected {}",
               sent_type, element_type);
  }
  std::vector<ArrayDimension> dimensions(dimension_count);
  size_t element_count = dimension_count == 0 ? 0 : 1;
  for (ArrayDimension& dimension : dimensions) {
    dimension = {reader.ReadBigEndian<int32_t>(), reader.ReadBigEndian<int32_t>()};
    element_count *= static_cast<uint32_t>(dimension.length);
    if (dimension.length < 0 || element_count > bytes.size() / sizeof(int32_t)) ThrowInvalidBinary("array");
  }
  const std::span<Value> elements = arena.NewArray<Value>(element_count);
  for (Value& element : elements) {
    const auto size = reader.ReadBigEndian<int32_t>();
    if (size == -1) continue;
    const std::string_view element_bytes = reader.ReadBytes(static_cast<uint32_t>(size));
    if (!reader.IsValid()) break;
    element = ParseBinary(element_type, element_bytes, context, arena);
  }
  if (!reader.IsValid() || !reader.IsAtEnd()) ThrowInvalidBinary("array");
  if (!IsVectorType(type.oid)) return MakeArray(element_type, elements, dimensions, arena);
  if (dimension_count > 1 ||
      std::any_of(elements.begin(), elements.end(), [](Value element) { return element.IsNull(); }))
    ThrowInvalidBinary(FormatTypeName(type));
  return MakeVector(element_type, elements, arena);
}

void FormatArrayBinary(Oid type, Value array, TypeContext& context, std::string& output) {
  const ArrayView view(array);
  const Oid element_type = IsArrayType(type) ? GetElementType(type) : view.GetElementType();
  bool has_null = false;
  for (size_t index = 0; index < view.GetElementCount(); ++index) has_null |= view.GetElement(index).IsNull();
  AppendBigEndian<uint32_t>(output, view.GetDimensions().size());
  AppendBigEndian<uint32_t>(output, has_null ? 1 : 0);
  AppendBigEndian<Oid>(output, element_type);
  for (const auto [length, lower_bound] : view.GetDimensions()) {
    AppendBigEndian<int32_t>(output, length);
    AppendBigEndian<int32_t>(output, lower_bound);
  }
  for (size_t index = 0; index < view.GetElementCount(); ++index) {
    AppendBinaryWithLength(element_type, view.GetElement(index), context, output);
  }
}

}  // namespace tusker::sql
