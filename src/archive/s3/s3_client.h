#pragma once

#include "archive/s3/signature.h"
#include "archive/s3/xml_reply.h"
#include "io/sync.h"
#include "io/system_loop.h"
#include "service/metrics.h"
#include "storage_protocol/archiving.h"

namespace tusker::archive {

struct S3Reply {
  CurlClient::Response response;
  XmlReply xml;  // Of an error, or if the request has a `reply_element`.
};

// Signs, sends and retries requests. That runs on a thread of its own, so that hashing delays none of
// the callers' loops. Thread-safe.
class S3Client {
 public:
  explicit S3Client(storage::S3Options options);

  // `request` must be safe to repeat. Fails with kNotFound only if the store reports that the key or the
  // upload does not exist, with kPermissionDenied if it denies the access, and with kUnavailable if transient
  // errors persist. Parks.
  absl::StatusOr<S3Reply> SendRequest(const S3Request& request);

 private:
  absl::StatusOr<S3Reply> SendWithRetries(const S3Request& request);
  // Loads the credentials again if they are older than `max_age_ns`.
  absl::StatusOr<S3Credentials> GetCredentials(int64_t max_age_ns);

  const storage::S3Options options_;
  CurlClient http_client_{options_.endpoint, options_.authority_path};
  // Only `thread_` uses these.
  int64_t clock_correction_us_ = 0;  // For signatures, if the store has refused this machine's time.
  io::FiberMutex credentials_mutex_;
  std::optional<S3Credentials> credentials_;
  int64_t credentials_time_ns_ = 0;
  io::LoopThread thread_{"s3"};
};

// The counters of all clients of this process.
void AddS3Samples(std::vector<service::Sample>& samples);

}  // namespace tusker::archive
