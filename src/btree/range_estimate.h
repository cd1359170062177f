#pragma once

#include <string_view>

#include "btree/tree.h"

namespace tusker::btree {

// The approximate number of entries from `lower` up to but excluding `upper`, which is unbounded if empty.
// Descends to both ends, and is exact if they are in the same leaf or in adjacent ones.
double EstimateEntryCount(const Tree& tree, std::string_view lower, std::string_view upper);

}  // namespace tusker::btree
