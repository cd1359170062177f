"""An encrypted archive in MinIO, behind a proxy that injects errors, delays and late writes."""

import contextlib
import os
import random
import secrets
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from support.s3_server import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, FaultProxy, S3Server

REQUEST_FAULTS = ["503", "reset", "truncation", "100 Continue", "no length"]


class FaultyArchive:
    """A fifth of all requests get a fault, and all of them while `is_down`."""

    def __init__(self, s3: S3Server, directory: Path, seed: int) -> None:
        self.is_down = False
        self.proxy = FaultProxy(s3, self._choose_fault)
        self._random = random.Random(f"archive {seed}")
        self._directory = directory
        # The first encrypts. The last is known to every node before it becomes the first.
        self._keys = [secrets.token_hex(32), secrets.token_hex(32)]
        self._write_keys("data.key", self._keys)

    def _choose_fault(self, method: str, _target: str, _attempt_index: int) -> str | None:
        if self.is_down:
            return "503"
        time.sleep(self._random.choice([0] * 9 + [0.1]))
        if self._random.random() < 0.05:
            self.proxy.deliver_delayed_requests()
        faults = REQUEST_FAULTS + ["delayed"] * 2 * (method in ("PUT", "DELETE"))
        return self._random.choice(faults) if self._random.random() < 0.2 else None

    def _write_keys(self, name: str, keys: list[str]) -> Path:
        path = self._directory / name
        path.write_text("\n".join(keys))
        return path

    def _get_flags(self, key_path: Path) -> list[str]:
        return ["--archive-url", f"s3://{BUCKET}/history", "--archive-endpoint", self.proxy.endpoint,
                "--data-key-file", str(key_path)]

    def get_flags(self) -> list[str]:
        """For `tusker up`."""
        return self._get_flags(self._directory / "data.key")

    def make_flags_without_old_keys(self) -> list[str]:
        return self._get_flags(self._write_keys("newest.key", self._keys[:1]))

    def replace_key(self) -> None:
        """Takes effect on each node at its next start."""
        self._keys = [self._keys[-1], *self._keys[:-1], secrets.token_hex(32)]
        self._write_keys("data.key", self._keys)


@contextlib.contextmanager
def start_faulty_archive(directory: Path, seed: int) -> Iterator[FaultyArchive]:
    """Meanwhile the environment has the archive's credentials, and no other AWS variable."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    environment |= {"AWS_ACCESS_KEY_ID": ACCESS_KEY_ID, "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY}
    with (mock.patch.dict(os.environ, environment, clear=True), contextlib.closing(S3Server(directory)) as s3,
          contextlib.closing((archive := FaultyArchive(s3, directory, seed)).proxy)):
        yield archive
