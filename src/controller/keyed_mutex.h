#pragma once

#include <set>
#include <string>

#include "io/sync.h"

namespace tusker::controller {

// A mutex for each key, which may be held while the fiber parks. Belongs to one loop.
class KeyedMutex {
 public:
  class Lock {
   public:
    Lock(KeyedMutex& mutex, std::string key) : mutex_(mutex), key_(std::move(key)) {
      while (!mutex_.locked_keys_.insert(key_).second) mutex_.unlocked_.Wait();
    }
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock() {
      mutex_.locked_keys_.erase(key_);
      mutex_.unlocked_.NotifyAll();
    }

   private:
    KeyedMutex& mutex_;
    const std::string key_;
  };

  bool IsLocked(const std::string& key) const { return locked_keys_.contains(key); }

 private:
  std::set<std::string> locked_keys_;
  io::ConditionVariable unlocked_;
};

}  // namespace tusker::controller
