// Connects operator new and the mutexes to the allocation guard, in tusker-compute and in this library's
// tests.
#include <pthread.h>

#include <cstddef>

#include "common/spin_lock.h"
#include "resizing/allocation_guard.h"

#ifdef TUSKER_HAS_JEMALLOC
// The linker redirects this program's own calls here (CMakeLists.txt). Shared libraries keep the plain
// functions, because they expect neither an exception nor a wait.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

void* __real__Znwm(size_t size_bytes);
int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
int __real_pthread_mutex_trylock(pthread_mutex_t* mutex);
int __real_pthread_mutex_unlock(pthread_mutex_t* mutex);

// operator new and operator new[].
void* __wrap__Znwm(size_t size_bytes) {
  tusker::resizing::GuardAllocation(size_bytes);
  return __real__Znwm(size_bytes);
}
void* __wrap__Znam(size_t size_bytes) { return __wrap__Znwm(size_bytes); }

int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  tusker::CountHeldLocks(1);
  return __real_pthread_mutex_lock(mutex);
}
int __wrap_pthread_mutex_trylock(pthread_mutex_t* mutex) {
  const int error_number = __real_pthread_mutex_trylock(mutex);
  if (error_number == 0) tusker::CountHeldLocks(1);
  return error_number;
}
int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  tusker::CountHeldLocks(-1);
  return __real_pthread_mutex_unlock(mutex);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
#endif
