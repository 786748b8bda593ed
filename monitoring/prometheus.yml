# A start for your own. docs/monitoring.md shows how to add TLS, and nodes' and gateways' own ports.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # Every manager. The active one also relays the metrics of all nodes and gateways.
  - job_name: parvol
    static_configs:
      - targets: ["127.0.0.1:7100"]
