# Each target installs the Debian packages that it lacks. Those that break or mount things use sudo.

FAULT_TOOLS = e2fsprogs etcd-server iproute2 mount nftables util-linux xfsprogs
BENCH_TOOLS = e2fsprogs ethtool fio iproute2 iptables libnbd-bin mount nftables util-linux
RELEASE = cargo build --release --locked --package parvol
# Every test uses this one build. A planted fault does nothing until a test switches it on.
TESTED = --workspace --features planted-faults --locked
export PATH := $(CURDIR)/target/tools/bin:$(PATH)
SEEDS ?= 10000
# `make test` gives the same random input to each run, and the long runs draw a new seed.
RANDOM_TESTS = package(/^parvol-(types|wire|consensus|client|nbd|workers|tls)$$/) | test(/^exerciser::/)
NEW_SEED := $(shell od -An -N4 -tu4 /dev/urandom | tr -d ' ')

# Tests with timeouts must not run beside each other. Only `prepare` and `crates` do several things at once.
ifndef AT_ONCE
.NOTPARALLEL:
endif

.PHONY: help
help: ## This list
	@sed -n 's/^\([a-z-]*\):.*## /\1|/p; s/^##@ /\n/p' $(MAKEFILE_LIST) | awk -F'|' '{ print NF < 2 ? $$0 : sprintf("  %-18s%s", $$1, $$2) }'

##@ Try it
.PHONY: run

run: ## A local cluster of three nodes with a volume attached, until Ctrl-C
	scripts/need e2fsprogs libnbd-bin qemu-utils
	if test -d /sys/module/nbd || /sbin/modinfo nbd >/dev/null 2>&1; then scripts/need nbd-client; fi
	$(RELEASE)
	exec target/release/parvol dev --dir target/demo --attach demo

##@ Install it
.PHONY: package image

package: ## A Debian package, in target/package/. GUIDED=no skips the profile, which takes sudo
	$(if $(filter no,$(GUIDED)),$(RELEASE),scripts/need $(BENCH_TOOLS) && scripts/build-guided)
	rm -rf target/package
	scripts/package target/$(if $(filter no,$(GUIDED)),release,guided)/parvol target/package

image: ## The image that the Helm chart runs, in target/parvol-csi.tar
	$(RELEASE) --package parvol-csi
	scripts/driver-image target/release target/parvol-csi.tar

##@ Test it
.PHONY: test prepare test-build check golden lint crates each-test waived-scenarios short-faults cases try-install need-test-tools other-versions

test: prepare crates short-faults cases ## Everything: the last five below

# Each of these builds leaves most cores idle for much of its time. Packages come first, since apt takes one at a time.
prepare: need-compiler
	scripts/need git patch
	cargo fetch --locked
	$(MAKE) --jobs --output-sync=target AT_ONCE=1 lint test-build need-test-tools other-versions try-install

test-build:
	cargo test $(TESTED) --no-run --quiet

check: lint need-test-tools ## For each commit: lint, and all but the longest tests           ARGS="a_test_name"
	cargo nextest run $(TESTED) --profile check $(ARGS)

golden: ## Rewrite the golden files of the messages, after a change that docs/internals/compatibility.md allows
	UPDATE_GOLDEN=1 cargo test $(TESTED) --quiet --test golden --bin parvol golden_

lint: ## Formatting and clippy, with planted faults and as it ships; the Helm chart
	scripts/lint-chart
	cargo fmt --all --check
	cargo clippy $(TESTED) --all-targets -- -D warnings
	cargo clippy --workspace --locked --all-targets -- -D warnings

crates: need-test-tools other-versions test-build ## Every crate's tests, with real clients, a guest kernel, a browser and PostgreSQL
	$(MAKE) --jobs AT_ONCE=1 each-test $(if $(ARGS),,waived-scenarios)
	cargo test $(TESTED) --doc --quiet

each-test:
	cargo nextest run $(TESTED) $(ARGS)

# Their time is simulated, and they run at the lowest priority, so they only fill idle cores.
waived-scenarios:
	SCENARIO_MODE=waived cargo nextest run $(TESTED) --test-threads 8 -E 'binary_id(parvol-node::scenarios)'

short-faults: need-test-tools test-build ## The brief part of `make faults`
	target/debug/parvol-faults run --short

cases: need-test-tools test-build ## Scripts that show a bug on real processes; an open one must show ARGS="840 842"
	testing/cases/run $(ARGS)

try-install: ## `cargo install --git`, from a repository made of this tree
	scripts/need git
	scripts/try-cargo-install

other-versions:
	scripts/need git patch
	scripts/build-version 0.3.0
	scripts/build-version 0.4.0
	scripts/build-version next

need-test-tools:
	scripts/need-nextest
	scripts/need-s3
	scripts/need-cargo-deb
	scripts/need curl etcd-server fio libnbd-bin openssl python3-libnbd qemu-utils xz-utils
	scripts/need binutils bsdutils busybox-static dpkg-dev e2fsprogs mount qemu-system-x86
	scripts/need btrfs-progs fdisk iproute2 util-linux xfsprogs
	scripts/need chromium chromium-driver python3-jsonschema
	scripts/need $(FAULT_TOOLS) exfat-fuse exfatprogs python3
	scripts/unpack prometheus prometheus
	scripts/unpack guest linux-image-cloud-amd64 nbd-client
	scripts/unpack guest-vmgenid linux-image-6.12-cloud-amd64 nbd-client || scripts/unpack guest-vmgenid linux-image-cloud-amd64 nbd-client
	scripts/image systemd systemd udev nbd-client libnbd-bin e2fsprogs mount psmisc postgresql mariadb-server
	scripts/unpack postgresql postgresql postgresql-client
	@qemu-system-x86_64 --version | head -n 1; uname -sr; ls target/debian/guest*/boot/vmlinuz*
	@/sbin/debugfs -R 'cat /var/lib/dpkg/status' target/debian/systemd.img 2>/dev/null | sed -n '/^Package: systemd$$/,/^$$/s/^Version:/systemd/p'

##@ Break it at length
.PHONY: faults faults-availability faults-databases faults-rollbacks faults-upgrade audit kubernetes soak check-random prove

faults: ## Real faults on real processes; without ARGS, the next four too ARGS="--faults 80 --seed 7"
	scripts/need $(FAULT_TOOLS)
	$(RELEASE) --package parvol-faults
	TEST_SEED=$${TEST_SEED:-$(NEW_SEED)} exec target/release/parvol-faults run $(ARGS)
	$(if $(ARGS),,$(MAKE) faults-availability faults-databases faults-rollbacks faults-upgrade)

faults-availability: ## How soon a volume serves after each pair of faults          ARGS="--without-word"
	scripts/need $(FAULT_TOOLS) python3
	$(RELEASE)
	exec testing/cases/availability/run $(ARGS)

faults-databases: need-databases ## PostgreSQL and MariaDB while nodes, gateways and hosts die  ARGS="--engine mariadb"
	exec target/release/parvol-databases faults $(ARGS)

faults-rollbacks: need-databases ## PostgreSQL on two volumes, rolled back while nodes fail     ARGS="--rounds 5"
	exec target/release/parvol-databases rollbacks $(ARGS)

faults-upgrade: need-databases other-versions ## Both through rolling upgrades                               ARGS="--engine mariadb"
	target/release/parvol-databases roll-from target/versions/parvol-0.4.0 $(ARGS)
	exec target/release/parvol-databases upgrade-to target/versions/parvol-next $(ARGS)

audit: other-versions ## An independent recorder and checker, through every fault    ARGS="--seed 7"
	scripts/need e2fsprogs etcd-server iproute2 libfaketime libnbd-bin mount nbdkit nftables python3 util-linux
	scripts/need fdisk fio qemu-utils xfsprogs
	scripts/build-version 0.1.0
	$(RELEASE)
	exec testing/audit/audit run target/audit $(ARGS)

kubernetes: image ## The CSI driver and its chart on three Kubernetes nodes      ARGS="sanity dead_node"
	scripts/need iproute2 nftables openssl tzdata
	scripts/unpack containerd containerd runc containernetworking-plugins etcd-server
	scripts/unpack postgresql postgresql postgresql-client
	scripts/need-conda kubernetes kubernetes-server=1.34 kubernetes-client=1.34 kubernetes-helm
	exec testing/kubernetes/run $(ARGS)

soak: ## New seeds for the properties and the simulator, on all cores SEEDS=1000
	TEST_SEED=$(NEW_SEED) PROPTEST_RNG_SEED=$(NEW_SEED) $(MAKE) check-random
	cargo run --locked --package parvol-sim -- soak --seeds $(SEEDS)
	cargo run --locked --package parvol-sim -- soak --seeds $$(($(SEEDS) / 4)) --snapshots
	cargo run --locked --package parvol-sim -- soak --seeds $$(($(SEEDS) / 20)) --snapshots --encrypted

check-random: need-test-tools
	cargo nextest run $(TESTED) -E '$(RANDOM_TESTS)'

prove: ## The model check's deep searches and long walks              ARGS="--list", or some of those names
	cargo run --release --package parvol-model --example prove --locked -- $(ARGS)

##@ Measure it
.PHONY: bench bench-databases trace-databases failover scale scale-peers scale-managers need-databases need-compiler

# docs/performance.md has the command for each figure.
# Beside Ceph, with a plot: make bench ARGS="--ceph --save target/all.json", then ARGS="--draw target/all.json"
# Beside neighbours, rebuilds and slow nodes: make bench ARGS=--trouble. Parallel against strict ordering: ARGS=--blocking
bench: ## The headline run: a disk each, one disk, and 100 volumes    ARGS="steady", or ARGS="--help"
	scripts/need $(BENCH_TOOLS)
	$(if $(filter --ceph,$(ARGS)),scripts/need python3 && scripts/unpack ceph ceph-common ceph-mon ceph-osd)
	$(RELEASE) --package parvol-bench
	exec target/release/parvol-bench $(ARGS)
	$(if $(ARGS),,exec target/release/parvol-bench --disks one)
	$(if $(ARGS),,exec target/release/parvol-bench --volumes --dir /dev/shm --machines metal --rounds 1 --age 2G)

bench-databases: need-databases ## PostgreSQL and MariaDB against a local disk                 ARGS="--engine mariadb --rounds 5"
	exec target/release/parvol-databases bench $(if $(findstring --clients,$(ARGS)),,--clients 16) $(ARGS)

trace-databases: need-databases ## Record their requests to a volume, in target/*.csv          ARGS="--clients 16"
	exec target/release/parvol-databases trace $(ARGS)

failover: ## How long clients wait when things fail                      ARGS="failover takeover --repeats 9"
	scripts/need $(FAULT_TOOLS)
	$(RELEASE) --package parvol-faults
	exec target/release/parvol-faults figures $(ARGS)

scale: ## Up to 600 nodes and 80,000 chunks on etcd                   ARGS="--nodes 30"
	scripts/need etcd-server iproute2 mount util-linux
	$(RELEASE) --package parvol-faults
	exec target/release/parvol-faults scale $(ARGS)

scale-peers: ## The CPU for a write among 3 nodes and among 30    ARGS="--sizes 3,6,15,30"
	scripts/need iproute2 mount util-linux
	$(RELEASE) --package parvol-faults
	exec target/release/parvol-faults peers $(ARGS)

scale-managers: ## Real managers under 4,800 simulated disks          ARGS="--servers 120"
	scripts/need etcd-server
	$(RELEASE) --package parvol-fleet
	exec target/release/parvol-fleet $(ARGS)

need-databases:
	scripts/need e2fsprogs fio libnbd-bin mariadb-client-core mariadb-server-core sysbench
	scripts/unpack postgresql postgresql postgresql-client
	$(RELEASE) --package parvol-databases

# Rust links with the C compiler, and the TLS library has parts in C.
run package image try-install test-build golden lint need-test-tools other-versions short-faults faults audit soak prove bench failover scale scale-peers scale-managers need-databases: need-compiler
need-compiler:
	scripts/need gcc libc6-dev
