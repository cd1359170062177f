#include "sql/session/monitoring/statement_statistics.h"

#include <algorithm>
#include <charconv>
#include <mutex>

#include "sql/parser/lexer.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

// Together these bound the memory at about 1 MiB.
constexpr size_t kMaxShardEntryCount = 56;
constexpr size_t kMaxTextBytes = 1024;
// Longer statements are told apart by this much of their text, so that recording one takes little time.
constexpr size_t kMaxHashedBytes = 64 << 10;

bool IsConstant(TokenKind kind) {
  return kind == TokenKind::kInteger || kind == TokenKind::kDecimal || kind == TokenKind::kString ||
         kind == TokenKind::kSpecialString || kind == TokenKind::kInvalid;
}

int64_t FindLastParameterNumber(std::string_view text) {
  uint16_t last_number = 0;
  Lexer lexer(text);
  for (Token token = lexer.ReadToken(); token.kind != TokenKind::kEnd; token = lexer.ReadToken()) {
    uint16_t number = 0;
    if (token.kind == TokenKind::kParameter)
      std::from_chars(token.text.begin() + 1, token.text.end(), number);
    last_number = std::max(last_number, number);
  }
  return last_number;
}

}  // namespace

// FNV-1a of the tokens.
uint64_t ComputeQueryId(std::string_view text) {
  uint64_t hash = 0xcbf29ce484222325;
  const auto add_byte = [&](char byte) { hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3; };
  Lexer lexer(text);
  for (Token token = lexer.ReadToken(); token.kind != TokenKind::kEnd; token = lexer.ReadToken()) {
    if (token.text == ";") continue;
    for (const char byte : IsConstant(token.kind) ? "" : token.text)
      add_byte(token.kind == TokenKind::kWord ? ToLower(byte) : byte);
    add_byte('\0');
  }
  return hash;
}

std::string NormalizeText(std::string_view text) {
  int64_t parameter_number = FindLastParameterNumber(text);
  std::string normalized;
  Lexer lexer(text);
  const char* copied_end = text.begin();
  for (Token token = lexer.ReadToken(); token.kind != TokenKind::kEnd && normalized.size() < kMaxTextBytes;
       token = lexer.ReadToken()) {
    normalized.append(copied_end, IsConstant(token.kind) ? token.text.begin() : token.text.end());
    if (IsConstant(token.kind)) AppendInteger(++parameter_number, normalized += '$');
    copied_end = token.text.end();
  }
  if (normalized.ends_with(';')) normalized.pop_back();
  return std::string(ClipToBytes(TrimSpace(normalized), kMaxTextBytes));
}

void StatementStatistics::Record(std::string_view text, int64_t duration_us, int64_t row_count) {
  text = ClipToBytes(text, kMaxHashedBytes);
  const uint64_t query_id = ComputeQueryId(text);
  Shard& shard = GetShard(query_id);
  const std::lock_guard lock(shard.lock);
  const auto known = shard.entries.find(query_id);
  Entry& entry = known != shard.entries.end() ? known->second : AddEntry(shard, query_id, text);
  ++entry.call_count;
  entry.row_count += row_count;
  entry.total_us += duration_us;
  entry.min_us = std::min(entry.min_us, duration_us);
  entry.max_us = std::max(entry.max_us, duration_us);
  entry.sum_of_squares += static_cast<double>(duration_us) * static_cast<double>(duration_us);
}

// The Space-Saving algorithm: a statement with a large share of the shard's time is never displaced.
StatementStatistics::Entry& StatementStatistics::AddEntry(Shard& shard, uint64_t query_id,
                                                          std::string_view text) {
  Entry entry{.query_id = query_id, .text = NormalizeText(text)};
  if (shard.entries.size() == kMaxShardEntryCount) {
    const auto get_weight = [](const auto& item) { return item.second.inherited_us + item.second.total_us; };
    const auto victim = std::ranges::min_element(shard.entries, {}, get_weight);
    entry.inherited_us = get_weight(*victim);
    ChargeEntry(victim->second, /*is_added=*/false);
    shard.entries.erase(victim);
  }
  ChargeEntry(entry, /*is_added=*/true);
  return shard.entries[query_id] = std::move(entry);
}

void StatementStatistics::ChargeEntry(const Entry& entry, bool is_added) {
  // The hash table has up to two slots for each entry.
  const auto size_bytes = static_cast<int64_t>(2 * sizeof entry + entry.text.size());
  const std::lock_guard lock(reservation_lock_);
  if (is_added) return reservation_.ForceGrow(size_bytes);
  reservation_.Shrink(size_bytes);
}

std::vector<StatementStatistics::Entry> StatementStatistics::ListEntries() {
  std::vector<Entry> entries;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const auto& [query_id, entry] : shard.entries) entries.push_back(entry);
  }
  return entries;
}

std::vector<StatementStatistics::Entry> StatementStatistics::SaveEntries(size_t max_bytes) {
  // Only the chosen entries are copied, because a database is often moved for lack of memory.
  std::vector<std::pair<int64_t, uint64_t>> ranking;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const auto& [query_id, entry] : shard.entries) ranking.emplace_back(entry.total_us, query_id);
  }
  std::ranges::sort(ranking, std::greater());
  std::vector<Entry> entries;
  size_t encoded_bytes = 0;
  for (const auto& [total_us, query_id] : ranking) {
    Shard& shard = GetShard(query_id);
    const std::lock_guard lock(shard.lock);
    const auto position = shard.entries.find(query_id);
    if (position == shard.entries.end()) continue;
    encoded_bytes += Encode(position->second).size();
    if (encoded_bytes > max_bytes) break;
    entries.push_back(position->second);
  }
  return entries;
}

void StatementStatistics::LoadEntries(std::vector<Entry> entries) {
  for (Entry& entry : entries) {
    const uint64_t query_id = entry.query_id;
    Shard& shard = GetShard(query_id);
    const std::lock_guard lock(shard.lock);
    if (shard.entries.size() == kMaxShardEntryCount || shard.entries.contains(query_id)) continue;
    ChargeEntry(entry, /*is_added=*/true);
    shard.entries[query_id] = std::move(entry);
  }
}

void StatementStatistics::Reset() {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const auto& [query_id, entry] : shard.entries) ChargeEntry(entry, /*is_added=*/false);
    shard.entries = {};
  }
}

}  // namespace tusker::sql
