# Each target first installs the Debian packages that it needs, unless HANDOFF_SKIP_INSTALL=1.
#
#   make                  build/handoff
#   make all              also the test and benchmark programs
#   make demo             the variant-calling example on a temporary local cluster
#   make test             unit, simulation and process-level tests, with SANITIZER=address,undefined or thread if set
#   make test-known-bugs  the scripts that show open bugs, as expected failures
#   make lint             formatting and static checks
#   make install          to PREFIX
#   make package          dist/handoff_VERSION_ARCHITECTURE.deb
#   make test-package     the package, a fresh clone and the service files, outside the checkout

comma := ,
SANITIZER ?=
BUILD_DIRECTORY ?= build$(if $(SANITIZER),-$(subst $(comma),-,$(SANITIZER)))
PREFIX ?= /usr/local
RUFF ?= ruff
CPU_COUNT := $(shell nproc)
# A unit test keeps a CPU busy, and some keep two.
TEST_JOBS ?= $(shell echo $$(( $(CPU_COUNT) > 4 ? $(CPU_COUNT) / 3 + 1 : 2 )))
# A process-level test waits for much of its time.
PROCESS_TEST_JOBS ?= $(shell echo $$(( $(CPU_COUNT) > 4 ? $(CPU_COUNT) * 5 / 8 : 2 )))
# A fault test mostly waits for leases.
FAULT_TEST_JOBS ?= $(shell echo $$(( $(CPU_COUNT) / 6 + 8 )))
# Each suite ends with a few long tests, so a large machine runs the suites concurrently.
SUITE_JOBS ?= $(shell echo $$(( $(CPU_COUNT) >= 16 ? 4 : 1 )))
# The Slurm suite waits for five allocations of a minute each, so it starts first and runs only without sanitizers.
SUITES := $(if $(SANITIZER),,slurm-suite) unit-suite process-suite fault-suite
# 1,000 workers must reconnect within their leases, which needs several CPUs that no other suite competes for.
EXCLUSIVE_TESTS := tests/integration/test_mass_restart.py

export HANDOFF_BINARY := $(abspath $(BUILD_DIRECTORY))/handoff
export PYTHONDONTWRITEBYTECODE := 1
# A std::thread can stay unjoined only at an _exit, which the clients call on purpose after Ctrl-C.
export TSAN_OPTIONS := $(TSAN_OPTIONS):report_thread_leaks=0
# Debian's interpreter, which sees Debian's pytest whatever else is on PATH.
PYTHON ?= /usr/bin/python3
PYTEST := $(PYTHON) -m pytest --quiet --numprocesses $(TEST_JOBS) --timeout 600
MINIWDL_PYTHON := $(or $(HANDOFF_TEST_MINIWDL),build-miniwdl)/bin/python
INSTALL_DEPENDENCIES := packaging/install-dependencies
LIST_FILES := git ls-files --cached --others --exclude-standard

ifndef RUNS_SUITES
.NOTPARALLEL:
endif
.PHONY: handoff all configure demo test-dependencies test $(SUITES) test-known-bugs lint install package test-package clean

handoff: configure
	cmake --build $(BUILD_DIRECTORY) --target handoff

all: configure
	cmake --build $(BUILD_DIRECTORY)

configure:
	@$(INSTALL_DEPENDENCIES) build
	@test -e $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja -DHANDOFF_SANITIZER=$(SANITIZER)

demo: handoff
	@$(INSTALL_DEPENDENCIES) demo
	rm -rf $(BUILD_DIRECTORY)/demo
	examples/variant_calling/run_demo.sh $(BUILD_DIRECTORY)/demo

# Precedes the build, so that a missing micromamba is reported at once.
test-dependencies:
	@packaging/install-test-servers
	@packaging/install-miniwdl
	@$(INSTALL_DEPENDENCIES) demo test

test: test-dependencies all
	$(MAKE) --jobs $(SUITE_JOBS) --keep-going --output-sync --no-print-directory RUNS_SUITES=1 $(SUITES)
	$(PYTEST) --numprocesses 0 $(EXCLUSIVE_TESTS)

unit-suite:
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(TEST_JOBS) --output-on-failure --timeout 900

# All builds share the duration files, so a run without sanitizers orders the runs with them.
process-suite:
	$(PYTEST) --numprocesses $(PROCESS_TEST_JOBS) --duration-file=build/$@.json \
	  --ignore tests/packaging --ignore tests/faults --ignore tests/known_bugs --ignore tests/slurm \
	  --ignore $(EXCLUSIVE_TESTS) tests

slurm-suite:
	$(PYTEST) --numprocesses 2 --dist loadfile tests/slurm

fault-suite:
	$(PYTEST) --numprocesses $(FAULT_TEST_JOBS) --duration-file=build/$@.json tests/faults

# The test runs its scripts concurrently itself, each with a timeout.
test-known-bugs: handoff
	@packaging/install-miniwdl
	@$(INSTALL_DEPENDENCIES) demo test
	$(PYTEST) --numprocesses 0 --timeout 0 tests/known_bugs

lint: all
	@$(INSTALL_DEPENDENCIES) lint test
	@packaging/install-miniwdl
	$(LIST_FILES) '*.cc' '*.h' | xargs clang-format --dry-run --Werror
	$(RUFF) check .
	$(RUFF) format --check .
	$(LIST_FILES) | xargs grep --files-with-matches '^#!/usr/bin/env bash' | xargs shellcheck
	$(PYTHON) -m mypy $$($(LIST_FILES) 'python/*.py' ':!python/handoff/wdl') tests/integration/harness.py \
	  tests/integration/object_store.py tests/integration/slow_tests_first.py \
	  tests/compatibility/generate_fixture.py tests/simulation/plant_bugs.py
	$(PYTHON) -m mypy --python-executable $(MINIWDL_PYTHON) python/handoff/wdl
	$(LIST_FILES) 'examples/*.py' | xargs --max-args 1 $(PYTHON) -m mypy
	MYPYPATH=tests/integration $(PYTHON) -m mypy $$($(LIST_FILES) 'tests/faults/*.py' ':!tests/faults/test_*') \
	  $$($(LIST_FILES) 'bench/storage/*.py')
	$(PYTHON) -m mypy --config-file bench/mypy.ini $$($(LIST_FILES) '*.py' ':!tests' ':!python' ':!examples' ':!bench/storage')
	$(LIST_FILES) '*.cc' | xargs --max-procs $(CPU_COUNT) --max-args 1 clang-tidy-22 -p $(BUILD_DIRECTORY) --quiet

install: handoff
	cmake --install $(BUILD_DIRECTORY) --prefix $(PREFIX) --strip

package: handoff
	@$(INSTALL_DEPENDENCIES) package
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B $(BUILD_DIRECTORY)/package
	mkdir -p dist
	cp $(BUILD_DIRECTORY)/package/*.deb dist/

# In the C locale Python would export LC_CTYPE, which ccache hashes, so the build of the clone would miss the cache.
test-package: package
	@$(INSTALL_DEPENDENCIES) demo test test-package
	PYTHONCOERCECLOCALE=0 $(PYTEST) tests/packaging

clean:
	rm -rf $(BUILD_DIRECTORY) dist
