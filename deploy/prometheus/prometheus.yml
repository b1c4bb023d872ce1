# Example scrape configuration. Replace the targets, and write a read-only token to holdfast.token.
global:
  scrape_interval: 30s
  evaluation_interval: 30s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: holdfast-gateway
    scheme: https
    authorization:
      credentials_file: holdfast.token
    static_configs:
      - targets: ["gateway-1.example.org:443", "gateway-2.example.org:443"]

  # A coordinator's --metrics-address has no authentication; bind it to a private network.
  - job_name: holdfast-coordinator
    static_configs:
      - targets: ["coordinator-1.example.org:7501", "coordinator-2.example.org:7501", "coordinator-3.example.org:7501"]
