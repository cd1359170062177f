#pragma once

namespace tusker::sql {

// Registers tusker_check(regclass).
void RegisterCheckFunction();

}  // namespace tusker::sql
