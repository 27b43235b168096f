"""Runs MinIO on the loopback interface, for tests and benchmarks of backups to S3."""

from __future__ import annotations

import contextlib
import http.client
import os
import secrets
import subprocess
from pathlib import Path

from refbank.deployment.ports import PortReservations
from refbank.errors import UnavailableError
from refbank.testing.waiting import wait_until


class S3Server:
    """Neither the server nor a client with `environment` contacts another host."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._ports = directory, PortReservations()
        self.data_directory = directory / "data"
        self._address = f"127.0.0.1:{self._ports.choose_port()}"
        self._process: subprocess.Popen[bytes] | None = None
        self.environment = {
            "AWS_ACCESS_KEY_ID": "refbank-test",
            "AWS_SECRET_ACCESS_KEY": secrets.token_hex(16),
            "AWS_ENDPOINT_URL": f"http://{self._address}",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "AWS_EC2_METADATA_DISABLED": "true",
            "no_proxy": "127.0.0.1",
        }

    def _is_ready(self) -> bool:
        assert self._process is not None
        if (status := self._process.poll()) is not None:
            raise UnavailableError(f"minio exited with {status=}")
        connection = http.client.HTTPConnection(self._address, timeout=10)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        return False

    def start_server(self) -> None:
        command = ["minio", "server", "--quiet", "--address", self._address]
        command += ["--certs-dir", str(self._directory / "certs"), str(self.data_directory)]
        environment = {
            "HOME": str(self._directory),
            "PATH": os.environ["PATH"],
            "MINIO_ROOT_USER": self.environment["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": self.environment["AWS_SECRET_ACCESS_KEY"],
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_UPDATE": "off",
        }
        self._process = subprocess.Popen(command, env=environment)
        wait_until(self._is_ready)

    def kill_server(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def close(self) -> None:
        self.kill_server()
        self._ports.close()
