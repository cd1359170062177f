// Preloaded into a node to advance its wall clock by OFFSET_SECONDS, which the compiler's command defines.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* result) {
  const int error = (int)syscall(SYS_clock_gettime, clock_id, result);
  if (error == 0 && clock_id == CLOCK_REALTIME) result->tv_sec += OFFSET_SECONDS;
  return error;
}
