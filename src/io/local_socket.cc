#include "io/local_socket.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "common/units.h"

namespace tusker::io {
namespace {

// A Unix socket does not tune its buffer as TCP does. The kernel limits this to net.core.wmem_max.
constexpr int kSendBufferBytes = 1 * kMiB;

// `attach` is bind or connect.
int CreateSocket(const std::string& name, int (*attach)(int, const sockaddr*, socklen_t)) {
  const std::string path = "tusker/" + name;
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) return -1;
  const size_t length = offsetof(sockaddr_un, sun_path) + 1 + path.copy(address.sun_path + 1, path.size());
  const int descriptor = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0 || attach(descriptor, reinterpret_cast<const sockaddr*>(&address), length) == 0)
    return descriptor;
  close(descriptor);
  return -1;
}

// One byte, with room for one descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  msghdr header{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
};

}  // namespace

int ListenOnLocalSocket(const std::string& name) {
  const int descriptor = CreateSocket(name, bind);
  if (descriptor < 0 || listen(descriptor, UINT16_MAX) == 0) return descriptor;
  close(descriptor);
  return -1;
}

int ConnectToLocalSocket(const std::string& name) {
  const int descriptor = CreateSocket(name, connect);
  return descriptor >= 0 && PrepareLocalConnection(descriptor) ? descriptor : -1;
}

bool PrepareLocalConnection(int descriptor) {
  ucred peer{};
  socklen_t length = sizeof peer;
  if (getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0 || peer.uid != geteuid()) {
    close(descriptor);
    return false;
  }
  setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof kSendBufferBytes);
  return true;
}

void SendDescriptor(int connection, int descriptor) {
  DescriptorMessage message;
  cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  control->cmsg_len = CMSG_LEN(sizeof descriptor);
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof descriptor);
  sendmsg(connection, &message.header, MSG_NOSIGNAL);
}

int ReceiveDescriptor(int connection) {
  DescriptorMessage message;
  if (recvmsg(connection, &message.header, MSG_CMSG_CLOEXEC) != 1) return -1;
  const cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
  int descriptor = -1;
  if (control != nullptr && control->cmsg_type == SCM_RIGHTS)
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
  return descriptor;
}

}  // namespace tusker::io
