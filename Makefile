.PHONY: bench faults failover run scale soak test lint planted prove
.PHONY: bench-databases faults-databases need-databases

FAULT_TOOLS = e2fsprogs etcd-server iproute2 mount nftables util-linux xfsprogs

run:
	scripts/need qemu-utils
	cargo build --release --locked --package parvol
	exec target/release/parvol dev --dir target/demo --attach demo

test: lint planted
	scripts/need curl etcd-server fio libnbd-bin python3-libnbd qemu-utils
	scripts/need busybox-static e2fsprogs qemu-system-x86
	scripts/need chromium chromium-driver python3-jsonschema
	scripts/unpack prometheus prometheus
	scripts/unpack guest linux-image-cloud-amd64 nbd-client
	scripts/unpack postgresql postgresql postgresql-client
	cargo test --workspace --locked
	scripts/need $(FAULT_TOOLS)
	cargo build --workspace --locked
	target/debug/parvol-faults run --short

# For example: make bench ARGS="--chunk-size 64M --rounds 5 --seconds 30 steady"
# Slow replicas and lost packets, as root or through sudo: make bench ARGS="--blocking --size 512M"
bench:
	scripts/need ethtool fio iproute2 libnbd-bin nftables util-linux
	cargo build --release --locked --package parvol --package parvol-bench
	exec target/release/parvol-bench $(ARGS)
	$(if $(ARGS),,$(MAKE) bench-databases)

# Real faults on real processes, as root or through sudo: make faults ARGS="--faults 80 --seed 7"
faults:
	scripts/need $(FAULT_TOOLS)
	cargo build --release --locked --package parvol --package parvol-faults
	exec target/release/parvol-faults run $(ARGS)
	$(if $(ARGS),,$(MAKE) faults-databases)

# PostgreSQL and MariaDB, as root or through sudo: make bench-databases ARGS="--engine mariadb --rounds 5"
bench-databases faults-databases: %-databases: need-databases
	exec target/release/parvol-databases $* $(ARGS)

need-databases:
	scripts/need e2fsprogs libnbd-bin mariadb-client-core mariadb-server-core qemu-utils sysbench
	scripts/unpack postgresql postgresql postgresql-client
	cargo build --release --locked --package parvol --package parvol-databases

# How long clients wait when things fail: make failover ARGS="failover takeover --repeats 9"
failover:
	scripts/need $(FAULT_TOOLS)
	cargo build --release --locked --package parvol --package parvol-faults
	exec target/release/parvol-faults figures $(ARGS)

# Up to 600 nodes and 80,000 chunks on etcd, as root or through sudo: make scale ARGS="--nodes 30"
scale:
	scripts/need etcd-server iproute2 mount util-linux
	cargo build --release --locked --package parvol --package parvol-faults
	exec target/release/parvol-faults scale $(ARGS)

# New seeds for the simulator, on all cores: make soak SEEDS=1000
SEEDS ?= 10000
soak:
	cargo run --locked --package parvol-sim -- soak --seeds $(SEEDS)

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	cargo clippy --package parvol-model --all-targets --features planted-faults --locked -- -D warnings

planted:
	cargo test --package parvol-model --features planted-faults --test planted --locked -- --nocapture --test-threads 1

prove:
	cargo run --release --package parvol-model --example prove --locked
	cargo run --release --package parvol-model --example walk --locked 0 100000
