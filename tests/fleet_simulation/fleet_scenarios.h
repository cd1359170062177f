#pragma once

#include "tests/simulation/scenarios.h"

namespace tusker::simulation {

// Overlapping random faults beside an operator's commands. Afterwards every database must serve from exactly
// one compute, and each command must have taken effect once.
void RunRandomFleetFaults(uint64_t seed);
// The same, with one more compute for each of the first databases.
void RunRandomFleetFaultsWithStandbys(uint64_t seed);
void RunRandomFleetFaultsWithReplicas(uint64_t seed);

// In handover_scenarios.cc. None of their faults may close a session.
void FailControllerDuringMove(uint64_t seed);
void PauseGatewayDuringMove(uint64_t seed);
void PauseAgentDuringMove(uint64_t seed);
void ResumeAgentDuringFailover(uint64_t seed);
void HideComputeFromController(uint64_t seed);
void FailControllerBeforePublication(uint64_t seed);
void ResizeDuringUndecidedMove(uint64_t seed);
void LoseAgentOfUndecidedMove(uint64_t seed);
void LoseQuorumTwice(uint64_t seed);
void MoveUnderCombinedFaults(uint64_t seed);
void LoseQuorumDuringMove(uint64_t seed);
void MoveUnderRandomFaults(uint64_t seed);
// Likewise there.
void PauseHostDuringMove(uint64_t seed);
void DrainFormerSource(uint64_t seed);

std::vector<Scenario> ListStandbyScenarios();
// Includes the former.
std::vector<Scenario> ListFleetScenarios();

}  // namespace tusker::simulation
