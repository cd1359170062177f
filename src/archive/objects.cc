#include "archive/objects.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <array>

#include "page/operation.h"
#include "page/redo.h"

namespace tusker::archive {
namespace {

// The upper half of a log object's nonce, if that has marker flags.
constexpr uint32_t kKeyTagMask = 0xffff0000;
constexpr uint32_t kNonceSignature = 0x7C10C000;
constexpr uint32_t kMarkerFlagMask = LogObject::kHasClockMarker | LogObject::kHasTimingMarker;

using Numbers = std::array<uint64_t, 8>;

// The numbers that follow the kind. The caller checks the name by formatting it again.
Numbers ParseNumbers(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, absl::MaxSplits('-', Numbers().size()));
  Numbers numbers{};
  for (size_t index = 1; index < parts.size() && absl::SimpleAtoi(parts[index], &numbers[index - 1]);)
    ++index;
  return numbers;
}

template <typename Object>
std::optional<Object> CheckName(const std::string& name, const Object& object) {
  return object.FormatName() == name ? std::optional(object) : std::nullopt;
}

std::string FormatPosition(const Position& position) {
  return fmt::format("{}-{}-{}", position.generation, position.counter, position.lsn);
}

}  // namespace

Position GetPosition(const storage::History& history, Lsn lsn) {
  const storage::Epoch epoch = storage::GetEpochAt(history, lsn);
  return {epoch.generation, epoch.counter, lsn};
}

bool IsAbandoned(const Position& position, storage::History history) {
  // A position has no writer id.
  for (storage::EpochStart& start : history) {
    start.epoch.writer_id = 0;
    for (storage::ForcedOpening& forced : start.forced_openings)
      forced.epoch.writer_id = forced.previous_epoch.writer_id = 0;
  }
  return storage::HasDiverged({{{position.generation, position.counter}}}, position.lsn, history);
}

uint64_t LogObject::MakeNonce(uint32_t marker_flags, uint32_t random_bits, uint32_t key_id) {
  const uint32_t lower_bits =
      key_id == 0 ? random_bits : (key_id & kKeyTagMask) | (random_bits & ~kKeyTagMask);
  return uint64_t{kNonceSignature | marker_flags} << 32 | lower_bits;
}

bool LogObject::IsTaggedWithKey(uint32_t key_id) const {
  return GetMarkerFlags().has_value() && (nonce & kKeyTagMask) == (key_id & kKeyTagMask);
}

std::optional<uint32_t> LogObject::GetMarkerFlags() const {
  const auto upper_bits = static_cast<uint32_t>(nonce >> 32);
  if ((upper_bits & ~kMarkerFlagMask) != kNonceSignature) return std::nullopt;
  return upper_bits & kMarkerFlagMask;
}

std::string LogObject::FormatName() const {
  return fmt::format("log-{}-{}-{}-{}", FormatPosition(start), FormatPosition(end), max_commit_time_us,
                     nonce);
}

std::optional<LogObject> LogObject::ParseName(const std::string& name) {
  const Numbers numbers = ParseNumbers(name);
  const LogObject object{{numbers[0], numbers[1], numbers[2]},
                         {numbers[3], numbers[4], numbers[5]},
                         static_cast<int64_t>(numbers[6]),
                         numbers[7]};
  return object.start < object.end && object.start.lsn < object.end.lsn ? CheckName(name, object)
                                                                        : std::nullopt;
}

std::string ImageObject::FormatName() const {
  return fmt::format("image-{}-{}-{}-{}", FormatPosition(start), min_end_lsn, time_us, nonce);
}

std::optional<ImageObject> ImageObject::ParseName(const std::string& name) {
  const Numbers numbers = ParseNumbers(name);
  return CheckName(
      name,
      ImageObject{
          {numbers[0], numbers[1], numbers[2]}, numbers[3], static_cast<int64_t>(numbers[4]), numbers[5]});
}

std::string PagesObject::FormatName() const {
  return fmt::format("pages-{}-{}-{}", FormatPosition(start), nonce, leaf_index);
}

std::optional<PagesObject> PagesObject::ParseName(const std::string& name) {
  const Numbers numbers = ParseNumbers(name);
  return CheckName(
      name, PagesObject{{numbers[0], numbers[1], numbers[2]}, numbers[3], static_cast<uint32_t>(numbers[4])});
}

std::string EndMarker::FormatName() const {
  return fmt::format("end-{}-{}-marker", FormatPosition(end), nonce);
}

std::optional<EndMarker> EndMarker::ParseName(const std::string& name) {
  const Numbers numbers = ParseNumbers(name);
  return CheckName(name, EndMarker{{numbers[0], numbers[1], numbers[2]}, numbers[3]});
}

std::string GapMarker::FormatName() const {
  return fmt::format("gap-{}-{}-marker", FormatPosition(start), nonce);
}

std::optional<GapMarker> GapMarker::ParseName(const std::string& name) {
  const Numbers numbers = ParseNumbers(name);
  return CheckName(name, GapMarker{{numbers[0], numbers[1], numbers[2]}, numbers[3]});
}

std::string AbandonmentMarker::FormatName() const {
  return fmt::format("abandoned-{}-{}-marker", FormatPosition(end), nonce);
}

std::optional<AbandonmentMarker> AbandonmentMarker::ParseName(const std::string& name) {
  const Numbers numbers = ParseNumbers(name);
  return CheckName(name, AbandonmentMarker{{numbers[0], numbers[1], numbers[2]}, numbers[3]});
}

std::string PurgeMarker::FormatName() const {
  return fmt::format("purge-{}-{}-marker", FormatPosition(end), time_us);
}

std::optional<PurgeMarker> PurgeMarker::ParseName(const std::string& name) {
  const Numbers numbers = ParseNumbers(name);
  return CheckName(name, PurgeMarker{{numbers[0], numbers[1], numbers[2]}, static_cast<int64_t>(numbers[3])});
}

std::string ClockMarker::FormatName() const {
  return fmt::format("clock-{}-{}-marker", FormatPosition(end), time_us);
}

std::optional<ClockMarker> ClockMarker::ParseName(const std::string& name) {
  const Numbers numbers = ParseNumbers(name);
  return CheckName(name, ClockMarker{{numbers[0], numbers[1], numbers[2]}, static_cast<int64_t>(numbers[3])});
}

std::string TimingMarker::FormatName() const {
  return fmt::format("clock-{}-{}-{}-{}-timing", FormatPosition(end), min_commit_time_us, skew.ahead_us,
                     skew.behind_us);
}

std::optional<TimingMarker> TimingMarker::ParseName(const std::string& name) {
  const Numbers numbers = ParseNumbers(name);
  // Sums of these times must not overflow.
  if (std::max({numbers[3], numbers[4], numbers[5]}) > INT64_MAX / 4) return std::nullopt;
  return CheckName(name, TimingMarker{{numbers[0], numbers[1], numbers[2]},
                                      static_cast<int64_t>(numbers[3]),
                                      {static_cast<int64_t>(numbers[4]), static_cast<int64_t>(numbers[5])}});
}

std::string RecoveryMarker::FormatName() const { return fmt::format("{}{}-marker", kPrefix, nonce); }

std::optional<RecoveryMarker> RecoveryMarker::ParseName(const std::string& name) {
  return CheckName(name, RecoveryMarker{ParseNumbers(name)[0]});
}

std::string KeyMarker::FormatName() const { return fmt::format("key-{}-{}-marker", key_id, names_hash); }

std::optional<KeyMarker> KeyMarker::ParseName(const std::string& name) {
  const auto numbers = ParseNumbers(name);
  return CheckName(name, KeyMarker{numbers[0], numbers[1]});
}

std::string DamageMarker::FormatName() const { return fmt::format("damaged-{}-marker", object_name); }

std::optional<DamageMarker> DamageMarker::ParseName(const std::string& name) {
  absl::string_view object_name = name;
  if (!absl::ConsumePrefix(&object_name, "damaged-") || !absl::ConsumeSuffix(&object_name, "-marker"))
    return std::nullopt;
  return DamageMarker{std::string(object_name)};
}

// The redo of transaction::StatusLog::WriteCommitRecord, which is part of the stored format: on one page, a
// write of the time right after the header, and a write of one byte.
std::optional<int64_t> ParseCommitTimeUs(const storage::LogEntry& entry) {
  page::RedoReader redo_reader(entry.body);
  page::RedoRecord record;
  if (entry.kind != storage::EntryKind::kRedo || !redo_reader.ReadRecord(record) ||
      !redo_reader.GetRemaining().empty())
    return std::nullopt;
  ByteReader reader(record.body);
  const auto read_is_write = [&] {
    return reader.Read<page::OperationCode>() == page::OperationCode::kWrite;
  };
  if (!read_is_write() || reader.ReadVarint() != page::kPageHeaderBytes) return std::nullopt;
  const std::string_view time = reader.ReadLengthPrefixed();
  if (time.size() != sizeof(int64_t) || !read_is_write()) return std::nullopt;
  reader.ReadVarint();
  if (reader.ReadLengthPrefixed().size() != 1 || !reader.IsAtEnd()) return std::nullopt;
  return Load<int64_t>(time.data());
}

}  // namespace tusker::archive
