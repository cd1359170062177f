#pragma once

#include "io/clock.h"
#include "io/disk.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "io/random.h"

namespace tusker::io {

// Everything through which a component reaches the outside world. The simulator substitutes all of it.
struct Environment {
  EventLoop& loop;
  Network& network;
  Disk& disk;
  Random& random;

  Clock& GetClock() const { return loop.GetClock(); }
};

inline Environment MakeSystemEnvironment(EventLoop& loop) {
  return {loop, GetSystemNetwork(), GetSystemDisk(), GetSystemRandom()};
}

}  // namespace tusker::io
