#include "io/wait_event.h"

#include "io/fiber_set.h"

namespace tusker::io {
namespace {

std::atomic<WaitEvent>* FindSlot() {
  const Fiber* const fiber = Fiber::GetCurrent();
  return fiber != nullptr ? fiber->wait_event_slot : nullptr;
}

}  // namespace

WaitEventName GetWaitEventName(WaitEvent event) {
  constexpr WaitEventName kNames[] = {
      {"CPU", "Running"},        {"Client", "ClientRead"},    {"Client", "ClientWrite"},
      {"Lock", "object"},        {"LWLock", "BufferContent"}, {"IPC", "SyncRep"},
      {"IPC", "ReadLease"},      {"IPC", "Handover"},         {"IO", "DataFileRead"},
      {"IO", "LogSpace"},        {"IO", "WritePacing"},       {"IPC", "Purge"},
      {"Memory", "Reservation"}, {"Memory", "BufferFrame"},   {"Memory", "Admission"},
      {"CPU", "WorkerQueue"},    {"CPU", "CpuLimit"},         {"Timeout", "PgSleep"},
      {"IPC", "Other"}};
  static_assert(std::size(kNames) == kWaitEventCount);
  return kNames[static_cast<size_t>(event)];
}

void SetWaitEventSlot(std::atomic<WaitEvent>* slot) {
  if (Fiber* const fiber = Fiber::GetCurrent()) fiber->wait_event_slot = slot;
}

void SetStacklessWaitEvent(WaitEvent event) {
  if (std::atomic<WaitEvent>* const slot = FindSlot()) slot->store(event, std::memory_order_relaxed);
}

WaitEventScope::WaitEventScope(WaitEvent event) {
  std::atomic<WaitEvent>* const slot = FindSlot();
  if (slot == nullptr || slot->load(std::memory_order_relaxed) != WaitEvent::kNone) return;
  slot->store(event, std::memory_order_relaxed);
  slot_ = slot;
}

}  // namespace tusker::io
