#pragma once

#include "admin/machine_list.h"

namespace tusker::admin {

// Writes machines/HOST/ with each machine's configuration, and only the secrets that its roles need, and
// admin/ with the authorities and the command line's credentials. A later call keeps the keys and
// authorities, so that machines can be added to a running cluster. Returns the command that
// each added etcd member needs before it starts. Throws std::runtime_error.
std::vector<std::string> WriteDeployment(const MachineList& list, const std::string& output_directory);

}  // namespace tusker::admin
