"""Checks that the installed etcd can run this node's member, before it opens the directory."""

from __future__ import annotations

import re
import shutil
import subprocess
from pathlib import Path

from refbank.errors import InvalidInputError
from refbank.server.config import NodeConfig
from refbank.system.files import read_checked_file, write_checked_file

Version = tuple[int, int]  # (major, minor); patch releases share their data format

MIN_VERSION = (3, 4)
# In etcd's directory, so that it is discarded with the data that it describes.
_CLUSTER_VERSION_FILE_NAME = "cluster-version"
_VERSION_TIMEOUT_SECONDS = 60.0


def parse_version(text: str) -> Version | None:
    match = re.match(r"(\d+)\.(\d+)", text)
    return (int(match[1]), int(match[2])) if match else None


def format_version(version: Version) -> str:
    return f"{version[0]}.{version[1]}"


def find_etcd_program(config: NodeConfig) -> str:
    if (program := shutil.which(config.etcd_program)) is None:
        raise InvalidInputError(
            f"etcd_program={config.etcd_program!r} was not found; install etcd "
            f"{format_version(MIN_VERSION)} or later"
        )
    return program


def read_program_version(config: NodeConfig) -> Version:
    """Raises InvalidInputError unless `etcd_program` is a supported etcd."""
    program = find_etcd_program(config)
    try:
        output = subprocess.run(
            [program, "--version"],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=_VERSION_TIMEOUT_SECONDS,
        ).stdout.decode(errors="replace")
    except (OSError, subprocess.TimeoutExpired) as error:
        output = str(error)
    version = parse_version(output.partition("etcd Version: ")[2])
    if version is None or version < MIN_VERSION:
        found = f"is etcd {format_version(version)}" if version else f"gave {output!r:.200}"
        raise InvalidInputError(
            f"etcd_program={program!r} {found}; install etcd {format_version(MIN_VERSION)} or later"
        )
    return version


def read_cluster_version(etcd_directory: Path) -> Version | None:
    content = read_checked_file(etcd_directory / _CLUSTER_VERSION_FILE_NAME)
    return parse_version(content.decode()) if content else None


def record_cluster_version(etcd_directory: Path, version: Version) -> None:
    if version != read_cluster_version(etcd_directory):
        path = etcd_directory / _CLUSTER_VERSION_FILE_NAME
        write_checked_file(path, format_version(version).encode())


def check_versions(program_version: Version, cluster_version: Version | None) -> None:
    """etcd opens the data of its own minor release and of the one before."""
    # A new cluster reports 3.0 until its leader has learned every member's version.
    if cluster_version is None or cluster_version < MIN_VERSION:
        return
    next_version = (cluster_version[0], cluster_version[1] + 1)
    if program_version not in (cluster_version, next_version):
        current, following = format_version(cluster_version), format_version(next_version)
        raise InvalidInputError(
            f"etcd_program is etcd {format_version(program_version)}, but the data is that of an "
            f"etcd {current} cluster; install etcd {current} or {following}"
        )
