# Each of build, test and demo first installs what it needs, so it works on a bare Debian 12.

CARGO := scripts/cargo

# In a fresh clone nothing would use the incremental state, which takes time and gigabytes to write.
ifeq ($(wildcard target/debug/incremental/*),)
export CARGO_INCREMENTAL := 0
endif

.PHONY: build harnesses package test test-slow test-kernels test-containers test-python test-regressions test-pytorch test-monitoring conformance fuzz demo lint record-release

build:
	@scripts/provide compiler
	$(CARGO) build --locked --release --package catena

# target/release/catena-test: chaos, races, the fleet and the measurements.
harnesses:
	@scripts/provide compiler
	$(CARGO) build --locked --release --package catena --package catena-test

# `make test SUITES=all` is what CI runs. It needs root. `scripts/test --help` lists the suites.
SUITES := quick
test:
	@scripts/provide compiler git linters cargo-deny fuse etcd current-etcd nftables conformance python fuzzing openssl iproute2 rsync e2fsprogs lmdb
	@scripts/test $(SUITES)

test-slow test-python test-regressions: test-%:
	@$(MAKE) --no-print-directory test SUITES=$*

# The mount's tests on Debian's older kernels, under emulation.
test-kernels:
	@scripts/test-kernels

# The recipe in docs/containers.md, with crashes and upgrades of the mount. Needs root.
test-containers: build
	@scripts/provide fuse containers
	scripts/test-containers target/release/catena

package: build
	@scripts/provide packaging
	@deploy/package target/release/catena target/debian

# Replaces the messages and files that `make test` compares with. Run it on the commit that is released.
record-release:
	@scripts/provide compiler
	$(CARGO) test --locked --workspace --test files -- --ignored compatibility::record_release
	$(CARGO) test --locked --workspace --test files -- compatibility::

# PyTorch's wheels take 6 GB under target/.
test-pytorch: build
	@scripts/provide fuse
	scripts/python --pytorch -m pytest python/tests/pytorch

# Prometheus, Chromium and tmux watch a lab. The screenshots are left in target/monitoring.
test-monitoring: build
	@scripts/provide fuse etcd monitoring
	scripts/test-monitoring target/release/catena target/monitoring

conformance: build
	scripts/conformance target/release/catena

# Ten minutes for each of eleven targets, as many at a time as there are cores.
fuzz:
	@scripts/provide compiler fuzzing
	@scripts/fuzz

demo: build
	@scripts/provide fuse
	@target/release/catena demo

lint:
	@scripts/provide compiler linters cargo-deny
	$(CARGO) fmt --all --check
	$(CARGO) clippy --locked --workspace --all-targets -- --deny warnings
	RUSTDOCFLAGS="--deny warnings" $(CARGO) doc --locked --workspace --no-deps --document-private-items
	scripts/check-dependencies
