"""A MinIO server with TLS on loopback, and a proxy that injects faults in front of it."""

import collections
import contextlib
import hashlib
import hmac
import http.client
import http.server
import os
import re
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
import urllib.parse
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from support.cluster import REPOSITORY, wait_until
from support.ports import PortBlock

MINIO_PATH = REPOSITORY / "build/clients/minio/bin/minio"
BUCKET = "backups"
ACCESS_KEY_ID, SECRET_ACCESS_KEY = "test-user", "test/secret+key"

Reply = tuple[int, list[tuple[str, str]], bytes]
Faults = Sequence[str | None] | Callable[[str, str, int], str | None]


class S3Server:
    def __init__(self, directory: Path) -> None:
        self._ports = PortBlock()
        self.address = f"127.0.0.1:{self._ports.first_port}"
        self.endpoint = f"https://{self.address}"
        self.certificate_path = directory / "public.crt"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=s3",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", directory / "private.key",
                        "-out", self.certificate_path], check=True, capture_output=True)
        self._tls_context = ssl.create_default_context(cafile=self.certificate_path)
        environment = {"MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
                       "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(directory),
                       "PATH": os.environ["PATH"]}
        command = [MINIO_PATH, "server", "--quiet", "--address", self.address, "--certs-dir", directory]
        self._process = subprocess.Popen([*map(str, command), directory / "data"], env=environment)
        try:
            wait_until(self._create_bucket, 120)
        except BaseException:
            self.close()
            raise

    def _create_bucket(self) -> bool:
        with contextlib.suppress(OSError):
            return self.send_signed("PUT", f"/{BUCKET}")[0] == 200
        return False

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._ports.release()

    def send_request(self, method: str, target: str, body: bytes, headers: Any) -> Reply:
        connection = http.client.HTTPSConnection(self.address, context=self._tls_context, timeout=60)
        with contextlib.closing(connection):
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()

    def send_signed(self, method: str, path: str, body: bytes = b"", service: str = "s3") -> Reply:
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        body_hash = hashlib.sha256(body).hexdigest()
        headers = {"content-type": "application/x-www-form-urlencoded", "host": self.address,
                   "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
        header_names = ";".join(headers)
        request = "\n".join([method, path, "", *map(":".join, headers.items()), "", header_names, body_hash])
        scope = f"{timestamp[:8]}/us-east-1/{service}/aws4_request"
        message = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
        digest = f"AWS4{SECRET_ACCESS_KEY}".encode()
        for part in [*scope.split("/"), message]:
            digest = hmac.digest(digest, part.encode(), "sha256")
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY_ID}/{scope}, "
                                    f"SignedHeaders={header_names}, Signature={digest.hex()}")
        return self.send_request(method, path, body, headers)

    def create_temporary_credentials(self) -> list[str]:
        body = self.send_signed("POST", "/", b"Action=AssumeRole&Version=2011-06-15", "sts")[2].decode()
        return [re.findall(f"<{name}>(.*)</{name}>", body)[0]
                for name in ("AccessKeyId", "SecretAccessKey", "SessionToken")]


class FaultHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "FaultProxy"

    def forward_request(self) -> None:
        headers: list[tuple[str, Any]]
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.choose_fault(self.command, self.path)
        if fault == "100 Continue":
            self.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        if fault == "delayed":
            self.server.delay_request(self.command, self.path, body, self.headers)
        if self.command == "PUT" and self.server.requires_checksum and "Content-MD5" not in self.headers:
            status, headers, body = 400, [("Content-Length", 0)], b""
        elif fault in ("delayed", "507"):
            status, headers, body = 504 if fault == "delayed" else 507, [("Content-Length", 0)], b""
        elif fault in ("503", "200 with an error"):
            status, body = int(fault[:3]), b"<Error><Code>SlowDown</Code><Message>Injected.</Message></Error>"
            headers = [("Content-Length", len(body))]
        else:
            status, headers, body = self.server.s3.send_request(self.command, self.path, body, self.headers)
        if status == 404 and self.server.hides_missing_keys:
            status, body = 403, b"<Error><Code>AccessDenied</Code><Message>Injected.</Message></Error>"
            headers = [("Content-Length", len(body))]
        if fault == "no length":
            headers = [pair for pair in headers if pair[0] not in ("Content-Length", "Transfer-Encoding")]
        self.close_connection = fault in ("reset", "truncation", "no length")
        if fault == "reset":
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            return
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(*(("Content-Length", str(len(body))) if value == "chunked" else (name, value)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body[:len(body) // 2] if fault == "truncation" else body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


class FaultProxy(http.server.ThreadingHTTPServer):
    """The Nth attempt of each request gets `faults[N]`, or the last one. None is a normal reply.

    `faults` may also be a function of the method, the target and N, which may sleep.
    """

    request_queue_size = 128
    requires_checksum = False  # As a bucket with Object Lock.
    hides_missing_keys = False  # As a policy that allows s3:ListBucket only for a prefix.

    def __init__(self, s3: S3Server, faults: Faults) -> None:
        super().__init__(("127.0.0.1", 0), FaultHandler)
        self.s3, self.faults = s3, faults
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.attempt_counts: collections.Counter[tuple[str, str]] = collections.Counter()
        self.delayed_requests: list[tuple[str, str, bytes, Any]] = []  # Their clients got the status 504.
        self._lock = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def choose_fault(self, method: str, target: str) -> str | None:
        with self._lock:
            attempt_index, faults = self.attempt_counts[method, target], self.faults
            self.attempt_counts[method, target] += 1
        if callable(faults):
            return faults(method, urllib.parse.unquote(target), attempt_index)
        fault = faults[min(attempt_index, len(faults) - 1)]
        # S3 reports an error with the status 200 only for a multipart upload.
        return "200 with an error" if fault == "503" and method == "POST" else fault

    def delay_request(self, method: str, target: str, body: bytes, headers: Any) -> None:
        with self._lock:
            self.delayed_requests.append((method, target, body, headers))

    def deliver_delayed_requests(self) -> None:
        with self._lock:
            requests, self.delayed_requests[:] = self.delayed_requests[:], []
        for request in requests:
            self.s3.send_request(*request)

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exc_info()[1], ConnectionError):  # A client may be killed at any time.
            super().handle_error(request, client_address)

    def shutdown_request(self, request: Any) -> None:
        request.close()  # The default sends FIN first, which would replace the reset.

    def close(self) -> None:
        self.shutdown()
        self.server_close()
