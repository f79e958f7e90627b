.PHONY: run build dist test lint format test-packages
.NOTPARALLEL:

# Builds, then runs the examples on a local cluster.
run: build
	examples/run target/release/tidewell

build:
	scripts/install-packages build
	cargo build --release --locked

# Leaves a release archive, and the npm package that is also in it, in dist/.
dist: build node_modules
	scripts/package target/release

# Every step uses the dev profile and the whole workspace, so RocksDB is compiled only once.
test: lint
	cargo test --workspace --locked --no-fail-fast
	examples/run target/debug/tidewell
	npm test

lint: node_modules
	cargo fmt --all --check
	npm run --silent check
	cargo clippy --workspace --all-targets --locked -- -D warnings

format: node_modules
	cargo fmt --all
	npm run --silent format

node_modules: package-lock.json | test-packages
	npm ci --no-audit --no-fund
	touch node_modules

test-packages:
	scripts/install-packages test
