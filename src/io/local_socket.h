// Unix stream sockets between processes of one user. Internal to this directory.
//
// Names are in the abstract namespace, so that one ends with its process and is private to the network
// namespace, as a port is. Any user can bind such a name, and could then relay a handshake that TLS does not
// protect. So both ends must check the peer's user.
#pragma once

#include <string>

namespace tusker::io {

// Both return a non-blocking descriptor, or -1.
int ListenOnLocalSocket(const std::string& name);
// Connects or fails at once. Calls PrepareLocalConnection.
int ConnectToLocalSocket(const std::string& name);

// Returns false, and closes `descriptor`, if the peer is another user.
bool PrepareLocalConnection(int descriptor);

// Passes a descriptor to the peer. The peer gets nothing if that fails.
void SendDescriptor(int connection, int descriptor);
// Returns -1 if no descriptor has arrived.
int ReceiveDescriptor(int connection);

}  // namespace tusker::io
