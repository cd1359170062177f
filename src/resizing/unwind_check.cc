#include "resizing/unwind_check.h"

#include <unwind.h>

#include <cstdint>

#include "common/encoding.h"

namespace tusker::resizing {
namespace {

// DW_EH_PE_omit and DW_EH_PE_uleb128.
constexpr uint8_t kOmittedEncoding = 0xff;
constexpr uint8_t kVarintEncoding = 0x01;
// Three encodings and two varints.
constexpr size_t kMaxHeaderBytes = 23;

// `table` is a function's entry in .gcc_except_table. GCC marks a call that must not throw by leaving it out
// of the call sites there.
bool HasCallSite(const char* table, uint64_t code_offset) {
  ByteReader header({table, kMaxHeaderBytes});
  if (header.Read<uint8_t>() != kOmittedEncoding) return false;         // The base of the landing pads.
  if (header.Read<uint8_t>() != kOmittedEncoding) header.ReadVarint();  // The offset of the type table.
  if (header.Read<uint8_t>() != kVarintEncoding) return false;
  const size_t size_bytes = header.ReadVarint();
  for (ByteReader sites({header.GetRemaining().data(), size_bytes}); !sites.IsAtEnd();) {
    const uint64_t start_offset = sites.ReadVarint();
    if (code_offset - start_offset < sites.ReadVarint()) return true;
    sites.ReadVarint();  // The landing pad.
    sites.ReadVarint();  // The action.
  }
  return false;
}

struct Search {
  uintptr_t stack_address;
  bool has_arrived = false;
};

_Unwind_Reason_Code VisitFrame(_Unwind_Context* frame, void* argument) {
  auto& search = *static_cast<Search*>(argument);
  // During a backtrace this is the lowest address of the frame.
  search.has_arrived = _Unwind_GetCFA(frame) > search.stack_address;
  if (search.has_arrived) return _URC_NORMAL_STOP;
  const auto* table = static_cast<const char*>(_Unwind_GetLanguageSpecificData(frame));
  const uintptr_t call_offset = _Unwind_GetIP(frame) - 1 - _Unwind_GetRegionStart(frame);
  return table == nullptr || HasCallSite(table, call_offset) ? _URC_NO_REASON : _URC_NORMAL_STOP;
}

}  // namespace

bool CanUnwindTo(const void* stack_address) {
  Search search{reinterpret_cast<uintptr_t>(stack_address)};
  _Unwind_Backtrace(VisitFrame, &search);
  return search.has_arrived;
}

}  // namespace tusker::resizing
