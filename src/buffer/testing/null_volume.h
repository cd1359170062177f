#pragma once

#include <string>

#include "volume/volume.h"

namespace tusker::buffer {

// Discards the log, and reads every page as zeros at once, so that benchmarks time only the layers above.
class NullVolume final : public volume::Volume {
 public:
  void WaitForLogSpace() override {}
  bool HasLogSpace() const override { return true; }
  page::Lsn Append(std::string_view redo) override { return appended_lsn_ += redo.size(); }
  void RequestFlush(page::Lsn /*lsn*/) override { commit_point_ = GetAppendedLsn(); }
  bool WaitForCommitPoint(page::Lsn lsn, int64_t /*deadline_ns*/) override { return RequestFlush(lsn), true; }
  bool HasReadLease() override { return true; }
  void RequestReadLease() override {}
  bool WaitForReadLease(int64_t /*deadline_ns*/) override { return true; }
  void ReadPage(page::PageId /*page_id*/, page::Lsn /*min_lsn*/, ReadCallback callback) override {
    callback(std::string_view(zeros_));
  }
  void SetLogBufferLimit(int64_t /*limit_bytes*/) override {}
  void AddListener(volume::VolumeListener* /*listener*/) override {}
  void RemoveListener(volume::VolumeListener* /*listener*/) override {}

 private:
  const std::string zeros_ = std::string(page::kPageBytes, '\0');
};

}  // namespace tusker::buffer
