# The lab makes network namespaces, so it and its tests run as root. Everything else runs as you.
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
RELEASE := $(or $(CARGO_TARGET_DIR),target)/release
RUN_AS_ROOT := $(if $(SUDO),--config 'target."cfg(unix)".runner = "$(SUDO)"')

.PHONY: bench bench-peer break-rules build deb demo fuzz outages test setup soak yardsticks

build: setup
	cargo build --release --workspace

# A Debian package for this machine's architecture; see docs/deploy.md.
deb: setup
	cargo build --release -p keel
	packaging/build-deb $(RELEASE)/keel $(RELEASE)

demo: build
	$(SUDO) $(RELEASE)/keel-lab demo

# The best pace at which this code has passed both harborline workloads; see docs/performance.md.
PACE := 0.6

# A missed limit (status 3) is listed, but only a breach fails.
bench: build
	@$(SUDO) $(RELEASE)/keel-lab bench workloads/harborline.toml --nodes 4 --pace $(PACE) --warmup 30 --seconds 20 \
		--seed $$(date +%s) || [ $$? -eq 3 ]

# Linux with conntrackd, at about the most that it carries. Its breaches are listed, and fail nothing.
bench-peer: build
	-@$(SUDO) $(RELEASE)/keel-lab bench workloads/harborline.toml --nodes 4 --subject peer --scale 0.02 --warmup 10 --seconds 10

# Twenty kills at a light load, for Keel and then for Linux with conntrackd. Only Keel's breaches fail it.
OUTAGES := $(SUDO) $(RELEASE)/keel-lab bench $(RELEASE)/outages.toml --nodes 4 --scale 0.01 --warmup 5
outages: build
	scripts/outage-workload kill 8 >$(RELEASE)/outages.toml
	@$(OUTAGES) --workers 2 || [ $$? -eq 3 ]
	-@$(OUTAGES) --subject peer

# Plants each bug of variants/broken/ in the real code, and checks that the simulator, or the test that it names, catches it.
break-rules: setup
	scripts/break-rules

SECONDS := 600

# Runs every fuzz target at once. `make test` replays the inputs that earlier runs kept.
fuzz: setup
	scripts/fuzz $(SECONDS)

# Half an hour of faults. As above, only a breach fails.
soak: build
	@$(SUDO) $(RELEASE)/keel-lab bench workloads/soak.toml --nodes 6 --scale 0.02 --html $(RELEASE)/soak.html \
		|| [ $$? -eq 3 ]

# For `keel-lab bench --subject unreplicated`.
yardsticks: build
	scripts/variant variants/unreplicated.patch keel $(RELEASE)/keel-unreplicated

# The lab's tests run the `keel` that the release build leaves beside `keel-lab`.
test: setup
	cargo fmt --check
	for variant in $$(find variants -name '*.patch'); do patch --dry-run --quiet -p1 <$$variant || exit; done
	cargo clippy --workspace --all-targets -- -D warnings
	cargo build --release --workspace
	cargo test --release --workspace $(RUN_AS_ROOT)

setup:
	@scripts/setup
