#pragma once

namespace tusker::pgwire {

// Every limit of a database's sessions admits this many more of its owner, who can then end the others.
inline constexpr int kOwnerReserveCount = 3;

}  // namespace tusker::pgwire
