.PHONY: test lint

test: lint
	scripts/need etcd-server
	cargo test --workspace --locked

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
