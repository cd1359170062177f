#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace tusker::storage {

// Immutable bytes that several owners share.
struct SharedBytes {
  std::shared_ptr<const std::string> owner;
  std::string_view view;

  static SharedBytes Take(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    return {owner, *owner};
  }
};

}  // namespace tusker::storage
