"""benchmarks/scoring/rate.py for the baseline, commit 6286a45, whose modules had other names.

    BASELINE/.venv/bin/python -m benchmarks.scoring.rate_baseline [the options of rate.py]

The load processes import this module again, so the aliases are set at its top level.
"""

import importlib
import importlib.util
import sys
from pathlib import Path

from refbank import AsyncClient, Client

MODULES = {
    "refbank.simulation": "refbank.testing.fleet",
    "refbank.simulation.mixture": "refbank.testing.mixture",
} | {
    f"refbank.simulation.{name}": f"refbank.testing.fleet.{name}"
    for name in ("exactness", "report", "scenario", "simulation", "uploading", "workloads")
}
WAITING_PATH = Path(__file__).parents[2] / "src/refbank/testing/waiting.py"


def alias_modules():
    for name, baseline_name in MODULES.items():
        sys.modules[name] = importlib.import_module(baseline_name)
    spec = importlib.util.spec_from_file_location("refbank.testing.waiting", WAITING_PATH)
    spec.loader.exec_module(
        sys.modules.setdefault(spec.name, importlib.util.module_from_spec(spec))
    )


def adapt_clients():
    """The baseline screens no upload, and connects at its first part."""
    submit_contribution = Client.submit_contribution

    def submit_without_review(*arguments, skip_review=False, **options):
        return submit_contribution(*arguments, **options)

    async def prepare_scoring(_client, _part_type):
        pass

    Client.submit_contribution = submit_without_review
    AsyncClient.prepare_scoring = prepare_scoring


alias_modules()
adapt_clients()

if __name__ == "__main__":
    importlib.import_module("benchmarks.scoring.rate").main()
