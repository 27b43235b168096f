"""Spreads the tests over pytest-xdist's workers, the longest first.

It needs `--dist=loadgroup --no-loadscope-reorder`. `--record-durations` updates durations.json.
"""

import json
import os
from collections import defaultdict
from pathlib import Path

import pytest

from refbank.system.cores import count_available_cores
from refbank.system.memory import read_total_memory_bytes

DURATIONS_PATH = Path(__file__).with_name("durations.json")
WORKER_MEMORY_BYTES = 2 * 2**30  # with its clusters
MIN_WORKER_COUNT = 4  # Most cluster tests wait, so this many fit on 2 cores.
# A campaign or an upgrade keeps its clients busy throughout, so fewer of them run at once.
CORES_PER_LOAD_TEST = 2.5
MAX_GROUP_SECONDS = 60.0  # A longer module sets up its fixtures on several workers.
MIN_RECORDED_SECONDS = 2.0
SHORT_TEST_SECONDS = 0.3  # assumed for a test below that
NEW_MODULE_TEST_SECONDS = 20.0  # assumed for a test of a module that has no record


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help=f"update {DURATIONS_PATH}")


def pytest_configure(config):
    config.addinivalue_line("markers", "under_load: its clients use over a core throughout")
    # Workers and nodes inherit it. Each BLAS thread spins, by default on every core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "2")
    if config.getoption("--record-durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder())


@pytest.hookimpl(optionalhook=True, tryfirst=True)
def pytest_xdist_auto_num_workers():
    max_count = max(read_total_memory_bytes() // WORKER_MEMORY_BYTES, 1)
    return min(max(count_available_cores(), MIN_WORKER_COUNT), max_count)


def split_node_id(node_id):
    """Return the module and the test's name, without its parameters."""
    module, _, name = node_id.partition("[")[0].partition("::")
    return module, name


def estimate_seconds(durations, item):
    module, name = split_node_id(item.nodeid)
    if module not in durations:
        return NEW_MODULE_TEST_SECONDS
    return durations[module].get(name, SHORT_TEST_SECONDS)


def has_module_fixture(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope in ("class", "module") for overrides in definitions)


def group_items(items, seconds, load_group_count):
    """Return lists of the tests that one worker runs in turn. `seconds` has their estimates."""

    def sum_seconds(group):
        return sum(seconds[item] for item in group)

    groups, module_groups = [], {}
    load_groups = [[] for _ in range(load_group_count)]
    load_items = [item for item in items if item.get_closest_marker("under_load")]
    for item in sorted(load_items, key=seconds.get, reverse=True):
        min(load_groups, key=sum_seconds).append(item)
    for item in items:
        if item in load_items:
            continue
        if not has_module_fixture(item):
            groups.append([item])
        elif (group := module_groups.get(item.path)) and sum_seconds(group) < MAX_GROUP_SECONDS:
            group.append(item)
        else:
            module_groups[item.path] = [item]
            groups.append(module_groups[item.path])
    return sorted(filter(None, load_groups + groups), key=sum_seconds, reverse=True)


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    result = yield  # pytest deselects tests, and sorts them by their fixtures' parameters.
    if getattr(config.option, "loadgroup", False):
        durations = json.loads(DURATIONS_PATH.read_bytes())
        seconds = {item: estimate_seconds(durations, item) for item in items}
        load_group_count = max(int(count_available_cores() / CORES_PER_LOAD_TEST), 1)
        groups = group_items(items, seconds, load_group_count)
        for index, group in enumerate(groups):
            for item in group:
                item.add_marker(pytest.mark.xdist_group(str(index)))
        items[:] = [item for group in groups for item in group]
    return result


class DurationRecorder:
    """Replaces the record of each module that has run. A test gets the mean of its cases."""

    def __init__(self):
        self._seconds = defaultdict(float)  # by node ID

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self, session):
        cases = defaultdict(list)
        for node_id, seconds in self._seconds.items():
            cases[split_node_id(node_id)].append(seconds)
        durations = json.loads(DURATIONS_PATH.read_bytes()) | {module: {} for module, _ in cases}
        for (module, name), seconds in cases.items():
            if (mean_seconds := sum(seconds) / len(seconds)) >= MIN_RECORDED_SECONDS:
                durations[module][name] = round(mean_seconds)
        root_directory = session.config.rootpath
        kept = {module: d for module, d in durations.items() if (root_directory / module).exists()}
        DURATIONS_PATH.write_text(json.dumps(kept, indent=0, sort_keys=True) + "\n")
