.PHONY: run demo build dist test lint format node-packages test-packages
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

# Leaves a release archive, and the npm package that is also in it, in dist/.
dist: build node_modules
	scripts/package target/release

test: test-packages
	scripts/test

lint: node_modules
	cargo fmt --all --check
	npm run --silent check
	cargo clippy --workspace --all-targets --locked -- -D warnings

format: node_modules
	cargo fmt --all
	npm run --silent format

node_modules: package-lock.json | node-packages
	npm ci --no-audit --no-fund
	touch node_modules

node-packages:
	scripts/install-packages node

test-packages:
	scripts/install-packages test
