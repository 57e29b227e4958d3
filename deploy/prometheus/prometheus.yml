# Scrapes every node over HTTPS. docs/operations/monitoring.md makes the files that it names.
#
# RUN with Prometheus 2.42 against 96 nodes.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: reshard
    scrape_interval: 15s
    scheme: https
    # All nodes have the same certificate, for this name.
    tls_config: { ca_file: http.crt, server_name: reshard }
    authorization: { credentials_file: status.token }
    file_sd_configs: [{ files: [targets.yml] }]
