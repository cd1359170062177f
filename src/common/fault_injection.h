// Hooks for the simulator. In other programs, a rare path costs one load, and mutations are compiled out.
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
// Call it only in .cc files, of which the simulator compiles its own copies.
static inline bool IsMutationEnabled([[maybe_unused]] std::string_view name) {
#ifdef TUSKER_HAS_MUTATIONS
  return simulation_hooks != nullptr && simulation_hooks->IsMutationEnabled(name);
#else
  return false;
#endif
}

// Marks a rare path, so that the simulator can report how often its seeds reach it.
inline void CountRarePath(std::string_view name) {
  if (simulation_hooks != nullptr) simulation_hooks->CountRarePath(name);
}

}  // namespace tusker
