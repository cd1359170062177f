tusker_library(fleet_simulation DEPENDS simulation agent controller gateway PROGRAM simulate_fleet)
# Of src/compute, only the handover's steps have mutations. The rest needs threads and SQL.
tusker_enable_mutations(fleet_simulation agent compute controller)
target_sources(fleet_simulation PRIVATE ${PROJECT_SOURCE_DIR}/src/compute/standby.cc)
