# `make demo` and `make test` set everything up in .venv/ and .tools/. Neither needs root.
PYTHON ?= python3
PYTEST_ARGUMENTS ?=

BIN := .venv/bin
# Parallel targets share conda's package cache.
CONDA_LOCK := flock Makefile
# One for each core, within the memory; see tests/plugins/scheduling.py.
WORKER_COUNT ?= auto
PYTEST = $(BIN)/pytest --numprocesses=$(WORKER_COUNT) --dist=loadgroup --no-loadscope-reorder
# The tests start thousands of Python processes, which would each compile the source.
unexport PYTHONDONTWRITEBYTECODE
export PATH := $(PATH):$(CURDIR)/.tools/bin

.PHONY: demo test pytest test-quick test-tutorial test-conda test-alerts test-arm lint
.PHONY: test-free-threaded free-threaded-kernels
.PHONY: install etcd chromium minio fault-tools kernels bytecode previous-release clean

demo: install
	$(BIN)/refbank demo

test:
	@$(MAKE) --no-print-directory --jobs lint pytest

pytest: etcd chromium minio fault-tools kernels bytecode previous-release
	$(PYTEST) --compiled $(PYTEST_ARGUMENTS)

COMPILE_ARGUMENTS := -P -c \
  'from refbank.deployment.processes import warm_kernel_cache; warm_kernel_cache()'
COMPILE_KERNELS := $(BIN)/python $(COMPILE_ARGUMENTS)

kernels: .venv/installed-test
	$(COMPILE_KERNELS)

# A collection stores the tests' bytecode, with pytest's rewritten assertions.
bytecode: .venv/installed-test
	$(BIN)/python -m compileall -q src
	-@$(BIN)/pytest --collect-only >/dev/null

# Without the git history, the test of an upgrade says so.
previous-release: .venv/installed-test
	-source=$$(scripts/provide-previous-release .tools) && PYTHONPATH=$$source $(COMPILE_KERNELS)

# The tests that start no node, without the slow numerical ones.
QUICK_TESTS := tests/test_*.py \
  $(addprefix tests/,banks client coreset distribution history protocol server station) \
  $(patsubst %,--ignore=tests/%.py,banks/test_merging banks/test_routing coreset/test_greedy \
  coreset/test_repair server/test_peers server/test_screening_rule)

test-quick: .venv/installed-test
	$(PYTEST) --no-cluster $(QUICK_TESTS) $(PYTEST_ARGUMENTS)

# docs/tutorial.md with its real backbone. torch takes about 5 GB, so it has its own environment.
TUTORIAL_DIRECTORY ?= .tools/tutorial

test-tutorial:
	$(PYTHON) -m venv $(TUTORIAL_DIRECTORY)
	$(TUTORIAL_DIRECTORY)/bin/pip install --quiet --disable-pip-version-check -e '.[tutorial,test]'
	$(TUTORIAL_DIRECTORY)/bin/pytest -m pretrained tests/tutorial $(PYTEST_ARGUMENTS)

# conda-forge builds Python against old headers, so it lacks constants and calls that others have.
CONDA_DIRECTORY ?= .tools/conda-python

test-conda: $(CONDA_DIRECTORY)/installed
	$(CONDA_DIRECTORY)/bin/python -m pytest tests/test_host_programs.py \
	  'tests/test_portability.py::test_node_and_station_need_no_optional_feature[as_built]' \
	  $(PYTEST_ARGUMENTS)

$(CONDA_DIRECTORY)/installed: pyproject.toml
	$(CONDA_LOCK) scripts/provide-conda-python $(CONDA_DIRECTORY)
	$(CONDA_DIRECTORY)/bin/python -m pip install --quiet --disable-pip-version-check \
	  --editable . pytest pytest-timeout hypothesis
	touch $@

# The interpreter for nodes. `make test-free-threaded FREE_THREADED_TESTS=tests` runs all tests.
FREE_THREADED_DIRECTORY ?= .tools/free-threaded
FREE_THREADED_TESTS ?= tests/server tests/test_interpreter.py tests/test_thread_pool.py \
  tests/faults/test_short_campaign.py::TestNodeCrashes \
  tests/faults/test_short_campaign.py::TestLargerBanks

free-threaded-kernels: $(FREE_THREADED_DIRECTORY)/installed
	$(FREE_THREADED_DIRECTORY)/bin/python $(COMPILE_ARGUMENTS)

test-free-threaded: private BIN := $(FREE_THREADED_DIRECTORY)/bin
test-free-threaded: free-threaded-kernels etcd
	$(PYTEST) -p no:cacheprovider $(FREE_THREADED_TESTS) $(PYTEST_ARGUMENTS)

$(FREE_THREADED_DIRECTORY)/installed: pyproject.toml
	rm -rf $(FREE_THREADED_DIRECTORY)
	PYTHON=$(PYTHON) $(CONDA_LOCK) scripts/provide-free-threaded-python $(FREE_THREADED_DIRECTORY)
	$(FREE_THREADED_DIRECTORY)/bin/python -m pip install --quiet --disable-pip-version-check \
	  --editable . pytest pytest-timeout pytest-xdist hypothesis
	touch $@

test-alerts: export PATH := $(PATH):$(CURDIR)/.tools/prometheus/root/usr/bin
test-alerts: install
	@command -v prometheus >/dev/null || scripts/unpack-debian-package .tools/prometheus prometheus
	cd tests/monitoring && promtool test rules alert_tests.yml
	$(BIN)/pytest tests/monitoring/test_grafana_dashboard.py

# Each emulated CPU takes one core and 8 to 15 minutes, so use `make -j3 test-arm`.
ARM_DIRECTORY ?= .tools/arm
# Without dot products, with them (Jetson Orin), and with SVE too. scripts/run-on-arm has more.
ARM_CPUS ?= cortex-a57 cortex-a78ae neoverse-v1
# The kernel check reaches every search kernel. Tests that train on large banks take hours in
# emulated BLAS, and the emulator does not follow a test into a new Python process.
ARM_TESTS ?= tests/search/test_simd.py tests/search/test_self_check.py \
  tests/search/test_cancellation.py tests/search/test_exactness.py tests/search/test_index.py \
  -k 'test_simd or check_reaches or test_cancellation.py or any_valid_floats or extreme_codes \
  or canonical or bounds_are_inclusive or excluded or verdict_mode or same_results or offset_by_four'

test-arm: $(ARM_CPUS:%=test-arm-%)

test-arm-%: $(ARM_DIRECTORY)/installed
	scripts/run-on-arm $(ARM_DIRECTORY) $* -m pytest -q -p no:cacheprovider --timeout=0 \
	  $(ARM_TESTS) $(PYTEST_ARGUMENTS)

$(ARM_DIRECTORY)/installed: .venv/installed-test
	scripts/provide-arm-emulator $(ARM_DIRECTORY) $(BIN)/python
	touch $@

lint: .venv/installed-test
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy

install: .venv/installed

etcd:
	@scripts/provide-etcd .tools

chromium:
	@scripts/provide-chromium .tools

minio:
	@$(CONDA_LOCK) scripts/provide-minio .tools

fault-tools:
	@scripts/provide-fault-tools .tools

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and \
	  "refbank needs Python 3.11 or later; run: make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	touch $@

.venv/installed-test: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[test]'
	touch .venv/installed $@

clean:
	rm -rf .venv .tools dist

include benchmarks/targets.mk
