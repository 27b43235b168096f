# The targets behind docs/benchmarks.md. The Makefile includes this file. They need 28 cores.

# The magnetic tile images. Without them, only synthetic features are measured.
IMAGE_DIRECTORY ?=
# Divides the sizes of the banks and fleets. With 40, each command takes a few minutes.
SIZE_DIVISOR ?= 1
# A Python in which an earlier release is installed, for the search on one core.
BASELINE_PYTHON ?=
BENCHMARK_DIRECTORY ?= .tools/benchmark-$(SIZE_DIVISOR)

ifdef IMAGE_DIRECTORY
BANK_DIRECTORY ?= $(BENCHMARK_DIRECTORY)/real
WIDE_BANK_DIRECTORY ?= $(BENCHMARK_DIRECTORY)/wide
LARGE_BANK_DIRECTORY ?= $(BENCHMARK_DIRECTORY)/large
FEATURES_DIRECTORY ?= $(BENCHMARK_DIRECTORY)/tiles
endif

SCORING_BENCHMARKS := $(addprefix benchmark-,rate search node faults overload station interfaces)
SCALE_BENCHMARKS := $(addprefix benchmark-,part-types uploads merges syncs)
.PHONY: benchmark benchmark-scale benchmark-quality $(SCORING_BENCHMARKS) $(SCALE_BENCHMARKS)

benchmark: $(SCORING_BENCHMARKS)
benchmark-scale: $(SCALE_BENCHMARKS)

divide = $(shell expr $(1) / $(SIZE_DIVISOR))
# Prefixes a command that needs the real features in the directory $(1), and skips it without them.
with_features = $(if $(1),,@echo 'skipped without IMAGE_DIRECTORY:')

BENCHMARK := $(BIN)/python -m benchmarks
ON_ONE_CORE := taskset -c 0 $(BENCHMARK)
ROW_COUNT := $(call divide,2000000)
RATE := $(BENCHMARK).scoring.rate --capacity $(ROW_COUNT)
REAL_BANK := $(BANK_DIRECTORY:%=%/bank.npy)
WIDE_BANK := $(WIDE_BANK_DIRECTORY:%=%/bank.npy)
LARGE_BANK := $(LARGE_BANK_DIRECTORY:%=%/bank.npy)
TILE_FEATURES := $(FEATURES_DIRECTORY:%=%/tile_normal.npy)
WITH_REAL_BANK := $(call with_features,$(REAL_BANK))
WITH_WIDE_BANK := $(call with_features,$(WIDE_BANK))

# The main job.
benchmark-rate: install $(REAL_BANK)
	$(WITH_REAL_BANK) $(RATE) --bank-directory $(BANK_DIRECTORY) --cores-per-node 16 --trial-seconds 30
	$(RATE) --profile overlapping --cores-per-node 16
	$(RATE) --profile clustered --cores-per-node 8

REAL_SEARCH := $(ON_ONE_CORE).search.real_features $(BASELINE_PYTHON:%=--baseline %)

# Beside Faiss: flat, IVF-PQ and HNSW on real features; flat and Panorama on synthetic ones.
benchmark-search: .venv/installed-benchmark $(REAL_BANK) $(WIDE_BANK)
	$(WITH_REAL_BANK) $(REAL_SEARCH) $(BANK_DIRECTORY) --first-part 1 --part-stride 6
	$(WITH_WIDE_BANK) $(REAL_SEARCH) $(WIDE_BANK_DIRECTORY) --first-part 1 --part-stride 6
	$(ON_ONE_CORE).search.one_core --row-count $(ROW_COUNT) --kinds raw --part-count 8

# A node's CPU time over that of one index, and one large node without the GIL.
benchmark-node: install free-threaded-kernels $(REAL_BANK)
	taskset -c 0-15 $(BENCHMARK).scoring.node_cost --capacity $(ROW_COUNT) \
	  $(BANK_DIRECTORY:%=--bank-directory %)
	$(FREE_THREADED_DIRECTORY)/bin/python -m benchmarks.scoring.rate --capacity $(ROW_COUNT) \
	  --profile clustered --cores-per-node 20

# The second command also fails if it misses a latency target, which must not end the run.
benchmark-faults: install $(REAL_BANK)
	$(RATE) $(BANK_DIRECTORY:%=--bank-directory %) --node-count 3 --faults pause kill compaction
	-$(BENCHMARK).scoring.fairness --tls --node-count 1 --period-seconds 4 --round-count 3

# It needs root, for the links' namespaces and rates.
benchmark-overload: install
	$(BENCHMARK).scoring.overload loads=0.5/1.5/3/10/0.5

benchmark-station: install $(REAL_BANK)
	$(BENCHMARK).replicas.station $(BANK_DIRECTORY:%=--features-directory %) --full-bank \
	  --row-count $(ROW_COUNT) --part-rate 5 --phases steady restart modes updates sync

INTERFACES := taskset -c 0-3 $(BENCHMARK).scoring.interfaces --full-bank --tls

benchmark-interfaces: install $(REAL_BANK) $(WIDE_BANK)
	$(INTERFACES) $(BANK_DIRECTORY:%=--features-directory %) --row-count 20000
	$(INTERFACES) $(BANK_DIRECTORY:%=--features-directory %) --row-count $(ROW_COUNT)
	$(WITH_WIDE_BANK) $(INTERFACES) --features-directory $(WIDE_BANK_DIRECTORY) --image-count 4 \
	  --row-count $(call divide,100000)
	$(INTERFACES) --profile clustered --row-count $(call divide,10000000)

benchmark-part-types: install etcd $(REAL_BANK)
	$(BENCHMARK).control.part_types --cores-per-node 4 --count $(call divide,3000) \
	  $(REAL_BANK:%=--features %)

benchmark-uploads: install etcd
	$(BENCHMARK).uploads.rate --max-seconds 12
	$(BENCHMARK).uploads.storm --station-count $(call divide,7200)
	$(BENCHMARK).uploads.freshness --interval-seconds 0 --writer-count 1
	$(BENCHMARK).uploads.freshness

# The bursts need 100 GB in TMPDIR.
benchmark-merges: install etcd $(LARGE_BANK)
	$(BENCHMARK).merging.scaling $(LARGE_BANK:%=--features %) --capacity $(call divide,500000) \
	  --upload-counts 180 --row-count $(call divide,4000)
	$(BENCHMARK).merging.burst $(LARGE_BANK:%=--features %) --capacity $(ROW_COUNT) \
	  --row-count $(call divide,4000)
	$(BENCHMARK).merging.burst --profile clustered --shape 1x16 --capacity $(call divide,10000000) \
	  --upload-counts 2800 1 1 1 --row-count $(call divide,4000)

benchmark-syncs: install $(REAL_BANK)
	$(WITH_REAL_BANK) $(BENCHMARK).uploads.hourly_sync $(REAL_BANK) \
	  --capacity $(call divide,200000) --part-count $(call divide,72)
	$(WITH_REAL_BANK) $(BENCHMARK).uploads.hourly_sync $(REAL_BANK) --dimension 1536 --image-count 4 \
	  --capacity $(call divide,100000) --part-count $(call divide,72)

benchmark-quality: install $(TILE_FEATURES)
	$(call with_features,$(TILE_FEATURES)) $(BENCHMARK).verdicts.detection $(FEATURES_DIRECTORY)
	$(BENCHMARK).merging.coreset --size $(if $(filter 1,$(SIZE_DIVISOR)),full,reduced) \
	  --sections tree versions --seed 61 $(TILE_FEATURES:%=--features %)

.venv/installed-benchmark: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[benchmark]'
	touch .venv/installed $@

# The real features. torch has its own environment, which `make test-tutorial` uses too.
TORCH_PYTHON ?= $(TUTORIAL_DIRECTORY)/bin/python
BUILD_BANK = $(TORCH_PYTHON) -m benchmarks.real_bank $(IMAGE_DIRECTORY) $(@D)

$(TUTORIAL_DIRECTORY)/bin/python:
	$(PYTHON) -m venv $(TUTORIAL_DIRECTORY)
	$(TUTORIAL_DIRECTORY)/bin/pip install --quiet --disable-pip-version-check -e '.[tutorial]'

$(BENCHMARK_DIRECTORY)/real/bank.npy: | $(TORCH_PYTHON)
	$(BUILD_BANK) --row-count $(ROW_COUNT)

$(BENCHMARK_DIRECTORY)/wide/bank.npy: | $(TORCH_PYTHON)
	$(BUILD_BANK) --row-count $(call divide,200000) --dimension 1536

$(BENCHMARK_DIRECTORY)/large/bank.npy: | $(TORCH_PYTHON)
	$(BUILD_BANK) --row-count $(call divide,9600000)

$(BENCHMARK_DIRECTORY)/tiles/tile_normal.npy: | $(TORCH_PYTHON)
	$(TORCH_PYTHON) -m benchmarks.verdicts.tile_fault_features $(IMAGE_DIRECTORY) $(@D) resnet
