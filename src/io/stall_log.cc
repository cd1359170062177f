#include "io/stall_log.h"

#include <pthread.h>

#include <cstdlib>

#include "common/log.h"
#include "common/units.h"
#include "io/clock.h"

namespace tusker::io {
namespace {

int64_t GetCpuTimeUs(const rusage& usage) {
  return (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 + usage.ru_utime.tv_usec +
         usage.ru_stime.tv_usec;
}

}  // namespace

StallLog::StallLog() {
  if (const char* text = std::getenv("TUSKER_STALL_LOG_MS")) threshold_ns_ = std::atoll(text) * kMillisecond;
}

void StallLog::RecordStart() {
  start_ns_ = GetSystemClock().GetMonotonicNs();
  getrusage(RUSAGE_THREAD, &start_usage_);
}

void StallLog::LogIfSlow() const {
  const int64_t duration_ns = GetSystemClock().GetMonotonicNs() - start_ns_;
  if (duration_ns < threshold_ns_) return;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  char thread_name[16] = "";
  pthread_getname_np(pthread_self(), thread_name, sizeof thread_name);
  LogWarning("stall: thread={} wall_ms={} cpu_ms={} blocked={} preempted={} faults={}", thread_name,
             duration_ns / kMillisecond, (GetCpuTimeUs(usage) - GetCpuTimeUs(start_usage_)) / 1000,
             usage.ru_nvcsw - start_usage_.ru_nvcsw, usage.ru_nivcsw - start_usage_.ru_nivcsw,
             usage.ru_minflt - start_usage_.ru_minflt);
}

}  // namespace tusker::io
