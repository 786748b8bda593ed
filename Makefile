.PHONY: run test lint

run:
	scripts/need qemu-utils
	cargo build --release --locked --package parvol
	exec target/release/parvol dev --dir target/demo --attach demo

test: lint
	scripts/need etcd-server fio libnbd-bin python3-libnbd qemu-utils
	cargo test --workspace --locked

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
