#pragma once

#include <algorithm>

#include "storage_protocol/log_format.h"

namespace tusker::storage {

// True if `history` has a forced opening after the last epoch of `other_history`. False if that is empty.
inline bool HasLaterForcedOpening(const History& history, const History& other_history) {
  return !other_history.empty() &&
         std::ranges::any_of(ListForcedOpenings(history), [&](const ForcedOpening& forced) {
           return forced.epoch > other_history.back().epoch;
         });
}

}  // namespace tusker::storage
