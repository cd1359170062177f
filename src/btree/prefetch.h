#pragma once

#include <string_view>

#include "btree/tree.h"

namespace tusker::btree {

// Starts to read the first page on the way to `key` that is not cached. Never parks, and counts no access.
void PrefetchPath(const Tree& tree, std::string_view key);

}  // namespace tusker::btree
