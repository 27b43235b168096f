"""Disables each rule of safety_rules.toml in a copy of the source, and expects its tests to fail.

python experiments/safety_rules.py [--job-count 3] [--match TEXT] [--keep-rules] [--locate]
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def find_source(code):
    """Return the path, relative to src/, of the only occurrence of `code`."""
    paths = [p for p in (ROOT / "src").rglob("*.py") for _ in range(p.read_text().count(code))]
    if len(paths) != 1:
        raise LookupError(f"{code!r} occurs in {[path.name for path in paths]}; expected one file")
    return paths[0].relative_to(ROOT / "src")


def run_trial(code, replacement, tests):
    """Return the first failure of `tests`, which is "PATH [-k expression]", or None."""
    path, (test_path, _, expression) = find_source(code), tests.partition(" ")
    with tempfile.TemporaryDirectory() as directory:
        source = shutil.copytree(ROOT / "src", Path(directory) / "src")  # with compiled kernels
        (source / path).write_text((source / path).read_text().replace(code, replacement))
        command = [sys.executable, "-m", "pytest", "-xq", "--timeout=400", "-pno:cacheprovider"]
        command += [f"--basetemp={directory}/tests", f"tests/{test_path}", "-k", expression]
        environment = os.environ | {"PYTHONPATH": str(source), "COLUMNS": "250"}
        result = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)
    if result.returncode == 0:
        return None
    if failure := re.search(r"^FAILED (.*)", result.stdout, re.MULTILINE):
        return failure[1]
    raise LookupError(f"no test ran to a failure: {result.stdout[-300:]!r}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--job-count", type=int, default=3)
    parser.add_argument("--match", default="", help="a pattern for the rule or its tests")
    parser.add_argument("--keep-rules", action="store_true", help="the control: nothing may fail")
    parser.add_argument("--locate", action="store_true", help="only print each rule's file")
    options = parser.parse_args()
    sections = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
    rules = {name: trial for section in sections.values() for name, trial in section.items()}

    def check_rule(name):
        (code, replacement, tests), started_at = rules[name], time.monotonic()
        try:
            if options.locate:
                outcome, is_expected = find_source(code), True
            else:
                failure = run_trial(code, code if options.keep_rules else replacement, tests)
                outcome, is_expected = failure or "passed", (failure is None) == options.keep_rules
        except LookupError as error:
            outcome, is_expected = error, False
        status, seconds = "ok" if is_expected else "UNEXPECTED", time.monotonic() - started_at
        print(f"{status} | {seconds:.0f} s | {name} | {outcome}\n", end="", flush=True)
        return is_expected

    names = [name for name in rules if re.search(options.match, f"{name} {rules[name][2]}")]
    with ThreadPoolExecutor(options.job_count) as pool:
        sys.exit(not all(list(pool.map(check_rule, names))))


if __name__ == "__main__":
    main()
