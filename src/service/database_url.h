// The URLs that the controller makes: postgresql://USER:PASSWORD@ADDRESS/NAME[?PARAMETERS].
#pragma once

#include <string>

namespace tusker::service {

// Adds sslmode=verify-full, unless `url` has parameters or its address is on loopback. With a lower mode,
// most clients accept any peer.
std::string RequireTlsOffLoopback(const std::string& url);
// Whether `url` verifies the server's certificate, and names no authority for that.
bool NeedsAuthority(const std::string& url);

std::string GetUrlPassword(const std::string& url);
std::string ReplaceDatabaseName(std::string url, const std::string& name);

}  // namespace tusker::service
