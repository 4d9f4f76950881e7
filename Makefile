# The lab makes network namespaces, so it and its tests run as root. Everything else runs as you.
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
RELEASE := $(or $(CARGO_TARGET_DIR),target)/release
RUN_AS_ROOT := $(if $(SUDO),--config 'target."cfg(unix)".runner = "$(SUDO)"')

.PHONY: bench build demo test setup yardsticks

build: setup
	cargo build --release --workspace

demo: build
	$(SUDO) $(RELEASE)/keel-lab demo

# The best pace recorded for this commit; see journal/.
PACE := 0.25

# A missed limit (status 3) is listed, but only a breach fails.
bench: build
	@$(SUDO) $(RELEASE)/keel-lab bench workloads/harborline.toml --nodes 4 --pace $(PACE) --warmup 30 --seconds 20 \
		--seed $$(date +%s) || [ $$? -eq 3 ]

# For `keel-lab bench --subject unreplicated`.
yardsticks: build
	scripts/variant variants/unreplicated.patch keel $(RELEASE)/keel-unreplicated

# The lab's tests run the `keel` that the release build leaves beside `keel-lab`.
test: setup
	cargo fmt --check
	cargo clippy --workspace --all-targets -- -D warnings
	cargo build --release --workspace
	cargo test --release --workspace $(RUN_AS_ROOT)

setup:
	@scripts/setup
