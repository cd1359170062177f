// Makes a B+tree page more compressible, reversibly. Each slot becomes its difference from the previous slot.
// The previous key is subtracted from each key, bytewise, through their first differing byte.
#pragma once

#include "storage/pages/block.h"

namespace tusker::storage {

// Returns false unless `image` is a tree page that RestoreTreePage recovers exactly from `transformed`.
[[nodiscard]] bool TransformTreePage(const Block& image, Block& transformed);
// Accepts any bytes. Returns false if a slot or a key lies outside the page.
[[nodiscard]] bool RestoreTreePage(Block& image);

}  // namespace tusker::storage
