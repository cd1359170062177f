#pragma once

#include <string_view>

#include "common/fault_injection.h"

namespace tusker::simulation {

// Enables one known-wrong shortcut while it exists.
class Mutation final : public SimulationHooks {
 public:
  explicit Mutation(std::string_view name) : name_(name) { simulation_hooks = this; }
  ~Mutation() override { simulation_hooks = nullptr; }

  bool IsMutationEnabled(std::string_view name) override { return name == name_; }
  void CountRarePath(std::string_view /*name*/) override {}

 private:
  const std::string_view name_;
};

}  // namespace tusker::simulation
