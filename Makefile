.PHONY: run demo build dist test lint format node-packages python-packages test-packages
.NOTPARALLEL:
SHELL := bash
.SHELLFLAGS := -o pipefail -c

# Builds, then runs the examples on a local cluster. On a terminal it goes on as `make demo` does.
run: build
	@if [ -t 0 ] && [ -t 1 ]; then $(MAKE) --no-print-directory demo; else examples/run target/release/tidewell; fi

# Runs the examples, and keeps their cluster up with a demo page and the console.
demo: build node_modules
	examples/run --stay target/release/tidewell

build:
	scripts/install-packages build
	cargo build --release --locked

# Leaves a release archive, the npm package that is also in it, and the Python client's wheel in dist/.
dist: build node_modules target/python
	scripts/package target/release
	scripts/package-python

test: test-packages
	scripts/test

lint: node_modules target/python
	cargo fmt --all --check
	npm run --silent check
	scripts/lint-python
	cargo clippy --workspace --all-targets --locked -- -D warnings

format: node_modules target/python
	cargo fmt --all
	npm run --silent format
	target/python/bin/ruff format python

node_modules: package-lock.json | node-packages
	npm ci --no-audit --no-fund
	touch node_modules

# The manual's test installs the client's dependencies from `wheels`, so it needs no network.
target/python: python/requirements-dev.txt | python-packages
	python3 -m venv --clear $@ && touch --date @0 $@
	$@/bin/pip install --quiet --disable-pip-version-check --requirement $<
	$@/bin/pip download --quiet --disable-pip-version-check --dest $@/wheels --constraint $< aiohttp urllib3
	touch $@

python-packages:
	scripts/install-packages python

node-packages:
	scripts/install-packages node

test-packages:
	scripts/install-packages test
