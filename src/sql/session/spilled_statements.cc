#include "sql/session/spilled_statements.h"

#include <utility>
#include <vector>

#include "common/log.h"
#include "io/fiber.h"

namespace tusker::sql {
namespace {

// A statement is its image without the text, and then the text in parts, so that writing it needs one block.
constexpr size_t kTextPartBytes = SpillFile::kBlockBytes / 2;
constexpr uint64_t kMinGarbageBytes = 16 * kMiB;
constexpr int64_t kRetryDelayNs = kSecond;

uint64_t GetSizeBytes(SpillFile::Extent extent) { return extent.end_offset - extent.begin_offset; }

}  // namespace

void SpilledStatements::Add(const SessionData& session, std::shared_ptr<PreparedStatement> statement) {
  const std::lock_guard lock(mutex_);
  unwritten_.emplace(&session, std::move(statement));
  if (!std::exchange(is_writing_, true)) writer_.Spawn(loop_, [this] { WriteStatements(); });
}

void SpilledStatements::Remove(const SessionData& session) {
  std::unique_lock lock(mutex_);
  const auto unwritten = unwritten_.extract(&session);
  const auto location = locations_.extract(&session);
  if (location) live_bytes_ -= GetSizeBytes(location.mapped().extent);
  lock.unlock();
}

SessionImage::Statement SpilledStatements::Read(const SessionData& session) {
  std::unique_lock lock(mutex_);
  if (const auto unwritten = unwritten_.find(&session); unwritten != unwritten_.end()) {
    const std::shared_ptr<PreparedStatement> statement = unwritten->second;
    lock.unlock();
    return CaptureStatement(*statement);
  }
  const Location location = locations_.at(&session);
  lock.unlock();
  SpillReader reader(*location.file, location.extent);
  TUSKER_CHECK(reader.Next());
  std::optional<SessionImage::Statement> image = Decode<SessionImage::Statement>(reader.GetPayload());
  TUSKER_CHECK(image.has_value());
  image->text.reserve(GetSizeBytes(location.extent));
  while (reader.Next()) image->text += reader.GetPayload();
  return *std::move(image);
}

void SpilledStatements::WriteStatements() {
  for (bool has_failed = false;; io::YieldIfNeeded()) {
    try {
      if (!WriteNextStatement()) return;
      CompactFile();
      continue;
    } catch (const Error& error) {
      if (!std::exchange(has_failed, true))
        LogWarning("could not spill an unnamed statement, and will try again: {}", error.message);
    }
    file_.reset();  // It may have a part of a statement in its buffer.
    io::SleepFor(kRetryDelayNs);
  }
}

bool SpilledStatements::WriteNextStatement() {
  std::unique_lock lock(mutex_);
  is_writing_ = !unwritten_.empty();
  if (!is_writing_) return false;
  const auto [session, statement] = *unwritten_.begin();
  lock.unlock();

  if (file_ == nullptr) file_ = std::make_shared<SpillFile>(space_, accountant_);
  const uint64_t begin_offset = file_->Flush();
  file_->Append("", Encode(CaptureStatement(*statement, /*includes_text=*/false)));
  for (size_t offset = 0; offset < statement->text.size(); offset += kTextPartBytes)
    file_->Append("", std::string_view(statement->text).substr(offset, kTextPartBytes));
  const SpillFile::Extent extent{begin_offset, file_->Flush()};

  lock.lock();
  if (const auto entry = unwritten_.find(session); entry != unwritten_.end() && entry->second == statement) {
    unwritten_.erase(entry);
    locations_.emplace(session, Location{file_, extent});
    live_bytes_ += GetSizeBytes(extent);
  }
  return true;
}

void SpilledStatements::CompactFile() {
  std::unique_lock lock(mutex_);
  if (static_cast<uint64_t>(file_->GetWrittenBytes()) < 2 * live_bytes_ + kMinGarbageBytes) return;
  const std::vector<std::pair<const SessionData*, Location>> entries(locations_.begin(), locations_.end());
  lock.unlock();
  file_ = std::make_shared<SpillFile>(space_, accountant_);
  for (const auto& [session, location] : entries) {
    const uint64_t begin_offset = file_->Flush();
    for (SpillReader reader(*location.file, location.extent); reader.Next();)
      file_->Append("", reader.GetPayload());
    const SpillFile::Extent extent{begin_offset, file_->Flush()};
    io::YieldIfNeeded();
    // Only this fiber adds locations, so an entry of the session is still the same statement's.
    const std::lock_guard entry_lock(mutex_);
    if (const auto entry = locations_.find(session); entry != locations_.end()) {
      live_bytes_ += GetSizeBytes(extent) - GetSizeBytes(location.extent);
      entry->second = {file_, extent};
    }
  }
}

}  // namespace tusker::sql
