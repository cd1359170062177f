#include "transaction/counter/counter_row.h"

#include <algorithm>
#include <bit>

#include "common/compact_integer.h"

namespace tusker::transaction {

CounterAmounts ReadCounters(RowView row, ColumnMask counter_columns) {
  CounterAmounts values;
  for (; counter_columns != 0; counter_columns &= counter_columns - 1) {
    const uint32_t index = std::countr_zero(counter_columns);
    if (index < row.GetColumnCount() && !row.IsNull(index))
      values.push_back({index, LoadCompactInteger(row.GetColumn(index))});
  }
  return values;
}

std::string ReplaceCounters(RowView row, const CounterAmounts& values) {
  RowBuilder builder;
  for (size_t index = 0; index < row.GetColumnCount(); ++index) {
    const CounterAmount* value = std::ranges::find(values, index, &CounterAmount::column_index);
    if (value == values.end()) {
      builder.CopyColumn(row, index);
    } else {
      char bytes[sizeof(int64_t)];
      builder.AddColumn({bytes, StoreCompactInteger(bytes, value->amount)});
    }
  }
  return std::string(builder.Finish().GetBytes());
}

std::string AddToCounters(RowView row, const CounterAmounts& changes) {
  ColumnMask columns = 0;
  for (const CounterAmount& change : changes) columns |= GetColumnBit(change.column_index);
  CounterAmounts values = ReadCounters(row, columns);
  for (CounterAmount& value : values) {
    __int128 sum = value.amount;
    for (const CounterAmount& change : changes)
      sum += change.column_index == value.column_index ? change.amount : 0;
    // Escrow keeps the latest version in range, but not the one of an old snapshot.
    value.amount = static_cast<int64_t>(std::clamp<__int128>(sum, INT64_MIN, INT64_MAX));
  }
  return ReplaceCounters(row, values);
}

}  // namespace tusker::transaction
