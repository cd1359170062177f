// The URLs that the controller makes: postgresql://USER:PASSWORD@ADDRESS/NAME[?PARAMETERS].
#pragma once

#include <string>

namespace tusker::service {

// Adds sslmode=require, unless `url` has parameters or its address is on loopback. Without it, a client
// accepts a peer that offers no TLS.
std::string RequireTlsOffLoopback(const std::string& url);

std::string GetUrlPassword(const std::string& url);
std::string ReplaceDatabaseName(std::string url, const std::string& name);

}  // namespace tusker::service
