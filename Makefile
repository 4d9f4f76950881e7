# The lab makes network namespaces, so it and its tests run as root. Everything else runs as you.
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
RELEASE := $(or $(CARGO_TARGET_DIR),target)/release
RUN_AS_ROOT := $(if $(SUDO),--config 'target."cfg(unix)".runner = "$(SUDO)"')

.PHONY: build demo test setup

build: setup
	cargo build --release --workspace

demo: build
	$(SUDO) $(RELEASE)/keel-lab demo

# The lab's tests run the `keel` that the release build leaves beside `keel-lab`.
test: setup
	cargo fmt --check
	cargo clippy --workspace --all-targets -- -D warnings
	cargo build --release --workspace
	cargo test --release --workspace $(RUN_AS_ROOT)

setup:
	@scripts/setup
