#include "autoscaler/size_limits.h"

#include <algorithm>

#include "autoscaler/demand.h"
#include "common/fault_injection.h"

namespace tusker::autoscaler {
namespace {

using memory::Accountant;

// What new work may add to the state beyond its ceiling, from the room that is kept for small statements.
constexpr int64_t kOverdraftBytes = 2 * kMiB;
// What a short host leaves to new work, at least, beside state that it cannot get back anyway.
constexpr int64_t kMinAdmissionBytes = 4 * kMiB;
// Two transactions' notifications.
constexpr int64_t kNotificationShareDivisor = 8;

// One more unit leaves room for the statements that remove the state, such as DROP TABLE.
int GetInheritedCeiling(int previous_units, int max_units) {
  return previous_units > max_units ? previous_units + 1 : max_units;
}

}  // namespace

SizeLimits::SizeLimits(UnitScale scale, int units, int max_units, int stored_units)
    : scale_(scale),
      state_ceiling_units_(std::max(units, GetInheritedCeiling(stored_units, max_units))),
      ceiling_units_(state_ceiling_units_),
      admission_units_(ceiling_units_),
      highest_units_(ceiling_units_) {}

void SizeLimits::Update(const Inputs& inputs, Accountant& accountant) {
  const int64_t state_bytes = accountant.GetFixedBytes() + Accountant::kFixedReserveBytes;
  UpdateStateCeiling(inputs, accountant, state_bytes);
  ceiling_units_ = state_ceiling_units_;
  highest_units_ = std::max(highest_units_, ceiling_units_);

  if (inputs.units <= state_ceiling_units_) lent_units_ = 0;
  const int64_t statement_bytes = accountant.GetDisplacedStatementBytes();
  if (statement_bytes > 0 && std::max(inputs.units, ceiling_units_) > inputs.max_units) {
    const int units = std::min({GetMemoryUnits(state_bytes + statement_bytes, scale_),
                                state_ceiling_units_ + inputs.max_units + 1, highest_units_});
    ceiling_units_ = std::max(ceiling_units_, units);
    lent_units_ = std::max(lent_units_, ceiling_units_);
  }

  int host_units = inputs.host_max_units;
  if (host_units > 0 && GetMemoryUnits(state_bytes, scale_) > host_units) {
    host_units = std::clamp(GetMemoryUnits(state_bytes + kMinAdmissionBytes, scale_), host_units,
                            std::max(inputs.units, host_units));
  }
  admission_units_ = host_units > 0 ? std::min(ceiling_units_, host_units) : ceiling_units_;
  accountant.SetAdmissionCap(host_units > 0 ? scale_.GetMemoryCapBytes(host_units) : Accountant::kUnlimited);
  accountant.SetConfiguredMaxCap(scale_.GetMemoryCapBytes(inputs.max_units));
}

void SizeLimits::UpdateStateCeiling(const Inputs& inputs, const Accountant& accountant, int64_t state_bytes) {
  if (inputs.loading_units > 0) {
    state_ceiling_units_ =
        std::max(state_ceiling_units_, GetInheritedCeiling(inputs.loading_units, inputs.max_units));
    return;
  }
  const int64_t ceiling_bytes = scale_.GetMemoryCapBytes(state_ceiling_units_);
  // Notifications that wait for a listener of an earlier maximum go on arriving.
  const bool has_backlog = accountant.GetEarlierStateBytes() > ceiling_bytes / kNotificationShareDivisor;
  if (has_backlog) {
    state_bytes += ceiling_bytes / kNotificationShareDivisor;
    // A move may have brought them from a compute with a higher maximum.
    highest_units_ = std::max(highest_units_, GetMemoryUnits(accountant.GetEarlierStateCapBytes(), scale_));
  }
  if (inputs.is_loading_catalog) state_bytes += accountant.GetDemandBytes();
  const int needed_units = GetInheritedCeiling(GetMemoryUnits(state_bytes, scale_), inputs.max_units);

  // Only an earlier maximum takes the size above the ceiling. That shows state whose growth nobody reports.
  const bool exceeds_ceiling =
      inputs.units > std::max(state_ceiling_units_, lent_units_) &&
      (accountant.GetEntitledCapBytes() > 0 || state_bytes > ceiling_bytes + kOverdraftBytes);
  const bool has_grown =
      inputs.units > inputs.max_units && lent_units_ == 0 && accountant.HasEarlierStateGrown();
  const bool has_earlier_state =
      (exceeds_ceiling || has_grown) && !IsMutationEnabled("charge_earlier_state_to_new_work");
  // The catalog has to be loaded, whichever maximum it was created under.
  const int allowed_units = is_starting_                       ? needed_units
                            : has_earlier_state || has_backlog ? highest_units_
                                                               : state_ceiling_units_;
  state_ceiling_units_ = std::clamp(allowed_units, inputs.max_units, needed_units);
  is_starting_ &= inputs.is_loading_catalog;
}

}  // namespace tusker::autoscaler
