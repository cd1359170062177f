#include "sql/types/jsonb.h"

#include <algorithm>
#include <functional>

#include "common/encoding.h"
#include "io/fiber.h"
#include "sql/types/numeric.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/stored.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

bool IsKeyLess(std::string_view left, std::string_view right) {
  return left.size() != right.size() ? left.size() < right.size() : left < right;
}

void ParseValue(JsonScanner& scanner, JsonbBuilder& builder, std::string& buffer, memory::Arena& arena) {
  const JsonKind kind = scanner.PeekKind();
  if (kind == JsonKind::kString) {
    builder.AddString(scanner.ReadString(buffer));
  } else if (kind == JsonKind::kNumber) {
    builder.AddNumber(ParseNumeric(scanner.ReadValue(), arena));
  } else if (kind < JsonKind::kArray) {
    scanner.ReadValue();
    builder.AddLiteral(kind);
  } else {
    builder.BeginContainer(kind);
    for (bool has_member = scanner.EnterContainer(); has_member;
         has_member = scanner.ContinueContainer(kind)) {
      if (kind == JsonKind::kObject) builder.AddKey(scanner.ReadKey(buffer));
      ParseValue(scanner, builder, buffer, arena);
    }
    builder.EndContainer();
  }
}

}  // namespace

Value JsonbView::GetNumber() const { return DecodeStored(Representation::kNumeric, bytes_.substr(1)); }

size_t JsonbView::GetSize() const {
  const size_t entry_count = Load<uint32_t>(bytes_.end() - sizeof(uint32_t));
  return GetKind() == JsonKind::kObject ? entry_count / 2 : entry_count;
}

std::string_view JsonbView::GetEntry(size_t index) const {
  const size_t entry_count = Load<uint32_t>(bytes_.end() - sizeof(uint32_t));
  const char* end_offset = bytes_.end() - (entry_count + 1 - index) * sizeof(uint32_t);
  const uint32_t start = index == 0 ? 0 : Load<uint32_t>(end_offset - sizeof(uint32_t));
  return bytes_.substr(1 + start, Load<uint32_t>(end_offset) - start);
}

JsonbView JsonbView::GetChild(size_t index) const {
  return JsonbView(Value::FromBytes(GetEntry(GetKind() == JsonKind::kObject ? 2 * index + 1 : index)));
}

std::optional<JsonbView> JsonbView::FindMember(std::string_view key) const {
  if (GetKind() != JsonKind::kObject) return {};
  size_t low = 0;
  for (size_t high = GetSize(); low < high;) {
    const size_t middle = (low + high) / 2;
    if (IsKeyLess(GetKey(middle), key)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  if (low == GetSize() || GetKey(low) != key) return {};
  return GetChild(low);
}

void JsonbBuilder::AppendBytes(std::string_view bytes) {
  ReserveScratchMemory(bytes_.size() + bytes.size());
  bytes_ += bytes;
}

void JsonbBuilder::EndEntry() {
  ReserveScratchMemory(bytes_.size() + entry_ends_.size() * sizeof(uint32_t));
  if (!containers_.empty()) entry_ends_.push_back(bytes_.size() - containers_.back().start);
}

void JsonbBuilder::AddLiteral(JsonKind kind) {
  bytes_ += static_cast<char>(kind);
  EndEntry();
}

void JsonbBuilder::AddKey(std::string_view key) {
  AppendBytes(key);
  EndEntry();
}

void JsonbBuilder::AddString(std::string_view text) {
  bytes_ += static_cast<char>(JsonKind::kString);
  AppendBytes(text);
  EndEntry();
}

void JsonbBuilder::AddNumber(Value numeric) {
  StoredBuffer buffer;
  bytes_ += static_cast<char>(JsonKind::kNumber);
  bytes_ += EncodeStored(Representation::kNumeric, numeric, buffer);
  EndEntry();
}

void JsonbBuilder::AddValue(JsonbView value) {
  AppendBytes(value.GetValue().GetBytes());
  EndEntry();
}

void JsonbBuilder::BeginContainer(JsonKind kind) {
  bytes_ += static_cast<char>(kind);
  containers_.push_back({bytes_.size(), entry_ends_.size()});
}

void JsonbBuilder::SortPairs(const Container& container) {
  using Pair = std::pair<std::string_view, std::string_view>;
  const std::string_view payload = std::string_view(bytes_).substr(container.start);
  const size_t pair_count = (entry_ends_.size() - container.first_entry) / 2;
  ReserveScratchMemory(std::min(bytes_.size() + pair_count * sizeof(Pair) / 2, kMaxValueBytes));
  std::vector<Pair> pairs;
  pairs.reserve(pair_count);
  size_t start = 0;
  for (size_t index = container.first_entry; index < entry_ends_.size(); index += 2) {
    const size_t middle = entry_ends_[index];
    const size_t end = entry_ends_[index + 1];
    pairs.emplace_back(payload.substr(start, middle - start), payload.substr(middle, end - middle));
    start = end;
  }
  const auto is_less = [](const Pair& left, const Pair& right) { return IsKeyLess(left.first, right.first); };
  if (std::adjacent_find(pairs.begin(), pairs.end(), std::not_fn(is_less)) == pairs.end()) return;
  std::stable_sort(pairs.begin(), pairs.end(), is_less);
  std::string sorted;
  entry_ends_.resize(container.first_entry);
  for (size_t index = 0; index < pairs.size(); ++index) {
    if (index + 1 < pairs.size() && pairs[index].first == pairs[index + 1].first) continue;
    for (const std::string_view entry : {pairs[index].first, pairs[index].second}) {
      sorted += entry;
      entry_ends_.push_back(sorted.size());
    }
  }
  bytes_.resize(container.start);
  bytes_ += sorted;
}

void JsonbBuilder::EndContainer() {
  const Container container = containers_.back();
  containers_.pop_back();
  if (static_cast<JsonKind>(bytes_[container.start - 1]) == JsonKind::kObject) SortPairs(container);
  for (size_t index = container.first_entry; index < entry_ends_.size(); ++index)
    Append<uint32_t>(bytes_, entry_ends_[index]);
  Append<uint32_t>(bytes_, entry_ends_.size() - container.first_entry);
  entry_ends_.resize(container.first_entry);
  EndEntry();
}

Value ParseJsonb(std::string_view text, memory::Arena& arena) {
  JsonScanner scanner(text);
  JsonbBuilder builder;
  std::string buffer;
  ParseValue(scanner, builder, buffer, arena);
  scanner.ExpectEnd();
  return builder.Finish(arena);
}

void FormatJsonb(JsonbView value, std::string& output, std::optional<int> indent_level) {
  const JsonKind kind = value.GetKind();
  if (kind == JsonKind::kString) return AppendJsonString(value.GetString(), output);
  if (kind == JsonKind::kNumber) return FormatNumeric(value.GetNumber(), output);
  if (!value.IsContainer()) {
    output += kind == JsonKind::kNull ? "null" : (kind == JsonKind::kTrue ? "true" : "false");
    return;
  }
  io::CheckStackDepth();
  const std::optional<int> child_level = indent_level ? std::optional(*indent_level + 1) : std::nullopt;
  const auto start_line = [&output](std::optional<int> level) {
    if (level) output.append("\n").append(4 * *level, ' ');
  };
  output += kind == JsonKind::kObject ? '{' : '[';
  for (size_t index = 0; index < value.GetSize(); ++index) {
    if (index > 0) output += indent_level ? "," : ", ";
    start_line(child_level);
    if (kind == JsonKind::kObject) {
      AppendJsonString(value.GetKey(index), output);
      output += ": ";
    }
    FormatJsonb(value.GetChild(index), output, child_level);
    ReserveScratchMemory(output.size());
  }
  start_line(indent_level);
  output += kind == JsonKind::kObject ? '}' : ']';
}

}  // namespace tusker::sql
