// AWS Signature Version 4, for S3.
#pragma once

#include <map>

#include "archive/s3/credentials.h"
#include "archive/s3/curl_client.h"

namespace tusker::archive {

struct S3Request {
  std::string method;
  std::string path;  // This and `query` are not percent-encoded.
  std::map<std::string, std::string> query;
  std::string_view body;
  // The root element that a successful reply must have, or empty if its body is not XML.
  std::string reply_element;
};

// `host` is the value of the Host header. The signature covers the body, so the store detects its corruption.
CurlClient::Request SignRequest(const S3Request& request, const std::string& host, const std::string& region,
                                const S3Credentials& credentials, int64_t wall_time_us);

}  // namespace tusker::archive
