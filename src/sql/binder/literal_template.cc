#include "sql/binder/literal_template.h"

#include <cstring>

#include "common/check.h"
#include "common/error.h"
#include "sql/functions/function_context.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

std::string_view RemoveDoubledQuotes(std::string_view text, memory::Arena& arena) {
  char* output = arena.Allocate(text.size());
  size_t length = 0;
  for (size_t index = 0; index < text.size(); index += text[index] == '\'' ? 2 : 1)
    output[length++] = text[index];
  return {output, length};
}

std::string_view PrependMinus(std::string_view text, memory::Arena& arena) {
  char* output = arena.Allocate(text.size() + 1);
  output[0] = '-';
  std::memcpy(output + 1, text.data(), text.size());
  return {output, text.size() + 1};
}

}  // namespace

void LiteralTemplate::Initialize(std::span<const Literal> literals) {
  slots_.resize(literals.size());
  for (size_t index = 0; index < literals.size(); ++index) slots_[index].text = literals[index].text;
}

uint32_t LiteralTemplate::AddParameter(uint32_t literal_index, Type type, bool is_negated) {
  Slot& slot = slots_[literal_index];
  if (slot.has_parameter) {
    const Parameter& previous = parameters_[slot.parameter_index];
    if (previous.type == type && previous.is_negated == is_negated) return slot.parameter_index;
  }
  slot.has_parameter = true;
  slot.parameter_index = static_cast<uint32_t>(parameters_.size());
  parameters_.push_back({literal_index, type, is_negated});
  return slot.parameter_index;
}

void LiteralTemplate::PinAll() {
  for (Slot& slot : slots_) slot.is_pinned = true;
}

bool LiteralTemplate::Matches(std::span<const Literal> literals) const {
  if (literals.size() != slots_.size()) return false;
  for (size_t index = 0; index < slots_.size(); ++index) {
    const Slot& slot = slots_[index];
    if ((slot.is_pinned || !slot.has_parameter) && literals[index].text != slot.text) return false;
  }
  return true;
}

std::span<Value> LiteralTemplate::MakeParameters(std::span<const Literal> literals, FunctionContext& context,
                                                 memory::Arena& arena) const {
  TUSKER_CHECK(literals.size() == slots_.size());
  const std::span<Value> values = arena.NewArray<Value>(parameters_.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const Parameter& parameter = parameters_[index];
    const Literal& literal = literals[parameter.literal_index];
    if (literal.kind == LiteralKind::kInt4 || literal.kind == LiteralKind::kInt8) {
      values[index] = Value::FromInteger(parameter.is_negated ? -literal.integer : literal.integer);
      continue;
    }
    std::string_view text = literal.text;
    if (literal.has_doubled_quotes) text = RemoveDoubledQuotes(text, arena);
    if (parameter.is_negated) text = PrependMinus(text, arena);
    try {
      values[index] = ParseText(parameter.type, text, context, arena);
    } catch (Error& error) {
      error.query_offset = static_cast<int>(literal.offset) - (parameter.is_negated ? 1 : 0);
      throw;
    }
  }
  return values;
}

}  // namespace tusker::sql
