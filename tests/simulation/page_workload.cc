#include "tests/simulation/page_workload.h"

#include "common/check.h"
#include "common/error.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "page/operation.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

// Every mini-transaction writes its commit id to the first page.
constexpr size_t kCommitIdOffset = page::kPageHeaderBytes;
constexpr size_t kHotPageCount = 2;
constexpr size_t kConcurrentReadCount = 3;

uint64_t HashPage(const std::string& image) { return HashBytes(image); }

}  // namespace

void PageWorkload::WriterState::OnCommitPoint(page::Lsn commit_point) {
  cluster.VerifyWriteQuorum(writer);
  while (!unacknowledged_commits.empty() && history.GetLsn(unacknowledged_commits.front()) <= commit_point) {
    history.RecordAcknowledgement(writer, unacknowledged_commits.front());
    unacknowledged_commits.pop_front();
  }
}

std::optional<std::string> PageWorkload::ReadPage(Writer& writer, size_t page_index,
                                                  page::Lsn min_lsn) const {
  std::optional<std::string> image;
  io::Event finished;
  writer.volume->ReadPage(GetPageId(page_index), min_lsn, [&](absl::StatusOr<std::string_view> bytes) {
    if (bytes.ok()) Store<uint32_t>(image.emplace(*bytes).data() + page::kChecksumOffset, 0);
    finished.Set();
  });
  finished.Wait();
  return image;
}

void PageWorkload::VerifyPage(const WriterState& state, size_t page_index, const std::string& image,
                              page::Lsn min_lsn) const {
  const page::Lsn lsn = page::GetPageLsn(image.data());
  const PageVersions& versions = state.versions[page_index];
  const page::Lsn required_lsn = std::prev(versions.upper_bound(min_lsn))->first;
  const page::Lsn commit_point = state.writer.volume->GetCommitPoint();
  if (lsn < required_lsn || lsn > commit_point) {
    ReportViolation("wrong page: page {} was read at LSN {}, but an LSN from {} to {} is expected",
                    GetPageId(page_index), lsn, required_lsn, commit_point);
  }
  const auto version = versions.find(lsn);
  if (version == versions.end() || version->second != HashPage(image))
    ReportViolation("wrong page: page {} at LSN {} is not what the log wrote", GetPageId(page_index), lsn);
}

bool PageWorkload::Recover(Writer& writer, CommitId required) {
  WriterState& state = states_.try_emplace(writer.index, *this, writer).first->second;
  const page::Lsn opening_lsn = writer.volume->GetOpeningLsn();
  if (options_.is_memory_short)
    writer.accountant.SetCap(memory::Accountant::kFixedReserveBytes, memory::Accountant::kFixedReserveBytes);
  state.pages.resize(options_.page_count);
  io::ForEachConcurrently(options_.page_count, kConcurrentReadCount, [&](size_t page_index) {
    while (state.pages[page_index].empty() && !writer.IsFenced())
      state.pages[page_index] = ReadPage(writer, page_index, opening_lsn).value_or("");
  });
  if (writer.IsFenced()) return false;

  const auto head = Load<CommitId>(state.pages[0].data() + kCommitIdOffset);
  if (head >= history_.GetNextId())
    ReportViolation("wrong page: it names commit {}, which does not exist", head);
  history_.RecordOpening(writer, head, required);
  state.versions.assign(options_.page_count, {{0, HashPage(std::string(page::kPageBytes, '\0'))}});
  for (const CommitId commit : history_.ListPath(head)) {
    for (const auto& [page_index, hash] : page_hashes_[commit])
      state.versions[page_index][history_.GetLsn(commit)] = hash;
  }
  for (size_t page_index = 0; page_index < options_.page_count; ++page_index)
    VerifyPage(state, page_index, state.pages[page_index], opening_lsn);
  writer.volume->AddListener(&state);
  return true;
}

void PageWorkload::AppendMiniTransaction(WriterState& state) {
  Generator& generator = cluster_.GetGenerator();
  std::string redo;
  std::vector<size_t> page_indexes;
  bool has_image = false;
  const auto add_write = [&](size_t page_index, size_t offset, std::string_view bytes,
                             bool initializes_page) {
    const page::Lsn previous_lsn = initializes_page ? 0 : page::GetPageLsn(state.pages[page_index].data());
    page::AppendWriteRecord(redo, GetPageId(page_index), previous_lsn, offset, bytes, initializes_page);
    page_indexes.push_back(page_index);
  };
  std::string commit_id;
  tusker::Append<CommitId>(commit_id, history_.GetNextId());
  add_write(0, kCommitIdOffset, commit_id, false);
  const size_t first_index =
      1 + generator.DrawIndex(generator.DrawOneIn(2) ? options_.page_count - 1 : kHotPageCount);
  const size_t end_index = std::min(options_.page_count, first_index + 1 + generator.DrawIndex(2));
  for (size_t page_index = first_index; page_index < end_index; ++page_index) {
    const size_t byte_count = generator.DrawLogarithmic(8, options_.max_write_bytes);
    const size_t offset =
        page::kPageHeaderBytes + generator.DrawIndex(page::kPageBytes - page::kPageHeaderBytes - byte_count);
    const std::string bytes(byte_count, static_cast<char>(generator.GenerateUint64()));
    if (state.writer.volume->AllowsImages() && generator.DrawOneIn(16)) {
      std::string image = state.pages[page_index];
      std::string body(page::kPageBytes, '\0');
      body.resize(page::EncodeImageOperation(image.replace(offset, byte_count, bytes).data(), body));
      TUSKER_CHECK(!body.empty());
      page::AppendRecord(redo, {GetPageId(page_index), 0, body});
      page_indexes.push_back(page_index);
      has_image = true;
    } else {
      add_write(page_index, offset, bytes, generator.DrawOneIn(32));
    }
  }

  volume::Volume& volume = *state.writer.volume;
  const page::Lsn lsn = has_image ? volume.TryAppendWithImages(redo).value() : volume.Append(redo);
  state.unacknowledged_commits.push_back(history_.RecordAppend(state.writer, lsn));
  auto& hashes = page_hashes_.emplace_back();
  page::RedoReader reader(redo);
  for (const size_t page_index : page_indexes) {
    page::RedoRecord record;
    TUSKER_CHECK(reader.ReadRecord(record));
    TUSKER_CHECK(page::ApplyRedo(state.pages[page_index].data(), record, lsn) == page::ApplyResult::kApplied);
    state.versions[page_index][lsn] =
        hashes.emplace_back(page_index, HashPage(state.pages[page_index])).second;
  }
}

page::Lsn PageWorkload::Append(Writer& writer, size_t count) {
  for (size_t index = 0; index < count; ++index) AppendMiniTransaction(states_.at(writer.index));
  const page::Lsn lsn = writer.volume->GetAppendedLsn();
  writer.volume->RequestFlush(lsn);
  return lsn;
}

void PageWorkload::StartClients(Writer& writer) {
  WriterState& state = states_.at(writer.index);
  writer.process.SpawnFiber([this, &state] { RunAppender(state); });
  writer.process.SpawnFiber([this, &state] { RunReader(state); });
}

void PageWorkload::RunAppender(WriterState& state) {
  Generator& generator = cluster_.GetGenerator();
  volume::Volume& volume = *state.writer.volume;
  while (!state.writer.IsFenced()) {
    io::SleepFor(generator.DrawLogarithmic(options_.max_think_time_ns / 16, options_.max_think_time_ns));
    if (is_suspended_) continue;
    try {
      for (int64_t count = generator.DrawLogarithmic(1, 8); count > 0; --count) {
        volume.WaitForLogSpace();
        AppendMiniTransaction(state);
      }
    } catch (const Error&) {
      CountRarePath("simulator.append_refused");
    }
    if (!generator.DrawOneIn(8)) volume.RequestFlush(volume.GetAppendedLsn());
  }
}

page::Lsn PageWorkload::GetMinReadLsn(const WriterState& state, size_t page_index) {
  const volume::Volume& volume = *state.writer.volume;
  const page::Lsn last_written_lsn =
      std::prev(state.versions[page_index].upper_bound(volume.GetCommitPoint()))->first;
  return std::max(last_written_lsn, volume.GetOpeningLsn());
}

void PageWorkload::ReadPagesInBulk(Writer& writer) {
  const WriterState& state = states_.at(writer.index);
  std::vector<volume::Volume::PageRead> reads;
  size_t pending_count = 0;
  io::Event finished;
  for (size_t page_index = 0; page_index < options_.page_count; ++page_index) {
    if (cluster_.GetGenerator().DrawOneIn(2)) continue;
    const page::Lsn min_lsn = GetMinReadLsn(state, page_index);
    reads.push_back(
        {GetPageId(page_index), min_lsn, [&, page_index, min_lsn](absl::StatusOr<std::string_view> bytes) {
           if (bytes.ok()) {
             std::string image(*bytes);
             Store<uint32_t>(image.data() + page::kChecksumOffset, 0);
             VerifyPage(state, page_index, image, min_lsn);
           }
           if (--pending_count == 0) finished.Set();
         }});
  }
  pending_count = reads.size();
  if (reads.empty()) return;
  writer.volume->ReadPagesInBulk(std::move(reads));
  finished.Wait();
}

void PageWorkload::RunReader(WriterState& state) {
  Generator& generator = cluster_.GetGenerator();
  volume::Volume& volume = *state.writer.volume;
  while (!state.writer.IsFenced()) {
    io::SleepFor(generator.DrawUniform(kMillisecond, 2 * options_.max_think_time_ns));
    if (is_suspended_) continue;
    const size_t page_index = generator.DrawIndex(options_.page_count);
    const page::Lsn min_lsn = GetMinReadLsn(state, page_index);
    if (const auto image = ReadPage(state.writer, page_index, min_lsn))
      VerifyPage(state, page_index, *image, min_lsn);
    if (page_index % 2 == 0) ReadPagesInBulk(state.writer);
    // CommitHistory checks leases whenever another writer acknowledges. This keeps one in force.
    const CommitId required = history_.GetAcknowledged();
    if (volume.WaitForReadLease(io::GetMonotonicNs() + state.writer.options.lease_ns))
      history_.RecordRead(state.writer, required);
  }
}

}  // namespace tusker::simulation
