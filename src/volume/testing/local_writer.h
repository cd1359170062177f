// A QuorumVolume with its own loop and accountant. Use it from a thread that is not a loop's.
#pragma once

#include <list>

#include "io/fiber.h"
#include "io/system_loop.h"
#include "volume/quorum_volume.h"

namespace tusker::volume {

class LocalWriter {
 public:
  LocalWriter() = default;
  ~LocalWriter() { Close(); }

  absl::Status Open(QuorumVolumeOptions options, int64_t timeout_ns) {
    Close();
    options.start_read_loop = [this]() -> io::EventLoop& {
      return read_threads_.emplace_back("page-reader").GetLoop();
    };
    absl::Status status;
    io::RunOnFiber(GetLoop(), [&] {
      auto opened = QuorumVolume::Open(io::MakeSystemEnvironment(GetLoop()), accountant_, options,
                                       io::GetMonotonicNs() + timeout_ns);
      status = opened.status();
      if (opened.ok()) volume_ = *std::move(opened);
    });
    return status;
  }

  // Sends nothing, like a crash.
  void Close() {
    io::RunOnFiber(GetLoop(), [&] {
      if (volume_ != nullptr) volume_->Close();
      volume_ = nullptr;
    });
  }

  QuorumVolume& GetVolume() { return *volume_; }
  memory::Accountant& GetAccountant() { return accountant_; }
  io::SystemLoop& GetLoop() { return thread_.GetLoop(); }

 private:
  memory::Accountant accountant_;
  std::unique_ptr<QuorumVolume> volume_;
  std::list<io::LoopThread> read_threads_;
  io::LoopThread thread_{"volume"};
};

}  // namespace tusker::volume
