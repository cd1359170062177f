// Turns any exception of a request into the error that its client gets.
#pragma once

#include <new>
#include <optional>

#include "common/error.h"
#include "common/log.h"
#include "memory/lost_memory_exception.h"

namespace tusker::compute {

// Returns the error that `step` throws, so that the caller handles it outside a catch block and may park.
template <typename Step>
std::optional<Error> CatchError(const Step& step) {
  try {
    step();
    return std::nullopt;
  } catch (Error& error) {
    return std::move(error);
  } catch (memory::LostMemoryException& exception) {
    return std::move(exception.error);
  } catch (const std::bad_alloc&) {
    return Error(sqlstate::kOutOfMemory, "out of memory");
  } catch (const std::exception& exception) {
    LogError("a statement failed with an internal error: {}", exception.what());
    return Error(sqlstate::kInternalError, exception.what());
  }
}

}  // namespace tusker::compute
