// Makes a B+tree page more compressible, reversibly. Each slot becomes its difference from the previous slot.
// The previous key is subtracted from each key, bytewise, through their first differing byte.
#pragma once

namespace tusker::storage {

// Each argument points to page::kPageBytes bytes.

// Returns false unless `image` is a tree page that RestoreTreePage recovers exactly from `transformed`.
[[nodiscard]] bool TransformTreePage(const char* image, char* transformed);
// Accepts any bytes. Returns false if a slot or a key lies outside the page.
[[nodiscard]] bool RestoreTreePage(char* image);

}  // namespace tusker::storage
