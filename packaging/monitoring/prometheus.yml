# Copy this directory beside the keys/ directory of `ridgecast provision`, join any pole's Wi-Fi, and
# run: prometheus --config.file monitoring/prometheus.yml
global:
  scrape_interval: 30s
  evaluation_interval: 30s
rule_files: [alerts.yml]
scrape_configs:
  # Every pole has this name, and the one that answers reports the whole site.
  - job_name: ridgecast
    scheme: https
    authorization: { credentials_file: ../keys/operator.token }
    tls_config: { ca_file: ../keys/authority.crt, server_name: ridgecast.internal }
    static_configs: [{ targets: ["ridgecast.internal:443"] }]
