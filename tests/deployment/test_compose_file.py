"""Runs the commands of deploy/compose.yaml as plain processes, with a directory for each volume.

It needs no container engine, so it tests neither the image nor the containers' restrictions.
"""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import yaml

from refbank.deployment.ports import PortReservations
from refbank.testing import local_cluster
from refbank.testing.waiting import wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
NODE_NAMES = ("node-0", "node-1", "node-2")


def read_services(variables):
    text = (DEPLOY_DIRECTORY / "compose.yaml").read_text()
    text = re.sub(r"\$\{(\w+):-([^}]*)\}", lambda match: variables.get(match[1], match[2]), text)
    return yaml.safe_load(text)["services"]


def test_the_images_user_owns_each_mount_point():
    containerfile = (DEPLOY_DIRECTORY / "Containerfile").read_text().replace("\\\n", "")
    owned_paths = re.search(r"install --directory --owner refbank .*", containerfile)[0].split()
    volumes = [volume for service in read_services({}).values() for volume in service["volumes"]]
    assert {volume.partition(":")[2] for volume in volumes} <= set(owned_paths)


@pytest.mark.skipif(shutil.which("curl") is None, reason="the health check needs curl")
def test_the_commands_form_a_healthy_cluster(tmp_path):
    def start_process(name, command=None, **options):
        def replace_mount_points(text):
            for volume, mount_point in (item.split(":") for item in service["volumes"]):
                (tmp_path / volume).mkdir(exist_ok=True)
                text = text.replace(mount_point, str(tmp_path / volume))
            return text

        service = services[name]
        environment = {
            **os.environ,
            **{k: replace_mount_points(v) for k, v in service.get("environment", {}).items()},
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        }
        arguments = list(map(replace_mount_points, command or service["command"]))
        return subprocess.Popen(arguments, env=environment, **options)

    def is_healthy(name):
        return start_process(name, ["sh", "-c", services[name]["healthcheck"]["test"]]).wait() == 0

    def count_up_nodes():
        command = [*services["admin"]["command"], "--json"]
        output = start_process("admin", command, stdout=subprocess.PIPE).communicate()[0]
        return (
            sum(node["live"] and node["admitted"] for node in json.loads(output)["nodes"])
            if output
            else 0
        )

    local_cluster.warm_kernel_cache()
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservations()))
        services = read_services({f"REFBANK_PORT_{i}": str(ports.choose_port()) for i in range(3)})
        assert start_process("init").wait() == 0
        assert not is_healthy("node-0")
        for name in NODE_NAMES:
            stack.callback(stack.enter_context(start_process(name)).terminate)
        wait_until(lambda: all(map(is_healthy, NODE_NAMES)))
        wait_until(lambda: count_up_nodes() == 3)

        expected = (tmp_path / "node-0" / "cluster.secret").read_bytes()
        shutil.rmtree(tmp_path / "cluster")
        assert start_process("init").wait() == 1
        assert (tmp_path / "node-0" / "cluster.secret").read_bytes() == expected
