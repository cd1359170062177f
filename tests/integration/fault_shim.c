// Preloaded into a node to fake what a test cannot change without privileges. Each fault is a file in the
// directory $TUSKER_SHIM_DIR:
//
//   host-NAME    "DELAY_SECONDS ADDRESS [ADDRESS]": the result of resolving NAME.
//   port-PORT    The port to which connections to PORT go instead.
//   free-bytes   The free space of every file system.
//   sync-delay   The microseconds that each fsync waits.
//   sync-error   The errno with which each fsync fails.
//   sync-log     Each fsync appends the path of its descriptor to this file.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <sys/un.h>
#include <unistd.h>

#define CALL_REAL(function, ...) ((__typeof__(function)*)dlsym(RTLD_NEXT, #function))(__VA_ARGS__)

// Returns the number of fields that were read.
static int ScanFault(const char* prefix, const char* name, const char* format, ...) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s%s", getenv("TUSKER_SHIM_DIR"), prefix, name);
  FILE* const file = fopen(path, "re");
  if (file == NULL) return 0;
  va_list fields;
  va_start(fields, format);
  const int field_count = vfscanf(file, format, fields);
  va_end(fields);
  fclose(file);
  return field_count;
}

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** results) {
  unsigned delay_seconds = 0;
  char first[64];
  char second[64];
  const int field_count = ScanFault("host-", host, "%u %63s %63s", &delay_seconds, first, second);
  if (field_count < 2 || (hints->ai_flags & AI_NUMERICHOST) != 0)
    return CALL_REAL(getaddrinfo, host, service, hints, results);
  sleep(delay_seconds);
  const int error = CALL_REAL(getaddrinfo, first, service, hints, results);
  return field_count == 3 ? CALL_REAL(getaddrinfo, second, service, hints, &(*results)->ai_next) : error;
}

int connect(int descriptor, const struct sockaddr* address, socklen_t length) {
  if (address->sa_family == AF_UNIX) {
    // A node on this machine also listens on an abstract socket whose name ends with its port.
    char path[sizeof(struct sockaddr_un) + 1] = {0};
    const char* const colon = memrchr(memcpy(path, address, length), ':', length);
    if (colon != NULL && ScanFault("port-", colon + 1, "%hu", &(unsigned short){0}) == 1) return -1;
  }
  if (address->sa_family != AF_INET) return CALL_REAL(connect, descriptor, address, length);
  struct sockaddr_in target = *(const struct sockaddr_in*)address;
  unsigned short port = ntohs(target.sin_port);
  char name[8];
  snprintf(name, sizeof name, "%hu", port);
  ScanFault("port-", name, "%hu", &port);
  target.sin_port = htons(port);
  return CALL_REAL(connect, descriptor, (const struct sockaddr*)&target, length);
}

static void LogSync(int descriptor) {
  char path[4096];
  snprintf(path, sizeof path, "%s/sync-log", getenv("TUSKER_SHIM_DIR"));
  const int log_descriptor = open(path, O_WRONLY | O_APPEND | O_CLOEXEC);
  if (log_descriptor < 0) return;
  snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
  char target[4096] = {0};
  if (readlink(path, target, sizeof target - 1) > 0) dprintf(log_descriptor, "%s\n", target);
  close(log_descriptor);
}

int fsync(int descriptor) {
  LogSync(descriptor);
  int error_number = 0;
  if (ScanFault("sync-error", "", "%d", &error_number) == 1) {
    errno = error_number;
    return -1;
  }
  unsigned delay_us = 0;
  if (ScanFault("sync-delay", "", "%u", &delay_us) == 1) usleep(delay_us);
  return CALL_REAL(fsync, descriptor);
}

int statvfs(const char* path, struct statvfs* result) {
  const int error = CALL_REAL(statvfs, path, result);
  unsigned long free_bytes = 0;
  if (error == 0 && ScanFault("free-bytes", "", "%lu", &free_bytes) == 1)
    result->f_bavail = result->f_bfree = free_bytes / result->f_frsize;
  return error;
}

int statvfs64(const char* path, struct statvfs64* result) { return statvfs(path, (struct statvfs*)result); }
