// Hooks for the simulator. Both cost one load in production.
#pragma once

#include <string_view>

namespace tusker {

class SimulationHooks {
 public:
  virtual ~SimulationHooks() = default;
  virtual bool IsMutationEnabled(std::string_view name) = 0;
  virtual void CountRarePath(std::string_view name) = 0;
};

// Set only by the simulator, before it creates any node.
inline SimulationHooks* simulation_hooks = nullptr;

// True when the simulator wants the named known-wrong shortcut, to show that its checks catch it.
inline bool IsMutationEnabled(std::string_view name) {
  return simulation_hooks != nullptr && simulation_hooks->IsMutationEnabled(name);
}

// Marks a rare path, so that the simulator can report how often its seeds reach it.
inline void CountRarePath(std::string_view name) {
  if (simulation_hooks != nullptr) simulation_hooks->CountRarePath(name);
}

}  // namespace tusker
