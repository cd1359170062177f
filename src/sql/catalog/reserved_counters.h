// The engine's sequences that are not SQL sequences, whose counters have ids from kFirstUserObjectOid on.
#pragma once

#include "transaction/types.h"

namespace tusker::sql {

inline constexpr transaction::SequenceId kOidCounter = 1;
inline constexpr transaction::SequenceId kRowIdCounter = 2;
// Set once the database has stored the settings that it was created with.
inline constexpr transaction::SequenceId kInitializationCounter = 3;

}  // namespace tusker::sql
