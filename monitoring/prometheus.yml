# A Prometheus for one cluster. Give each further cluster a job of its own, with a name that starts with "keel".
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: keel
    static_configs:
      # Each node's `node.http`.
      - targets: ["192.0.2.10:9740", "192.0.2.11:9740", "192.0.2.12:9740"]
