# Scrape every server. Run `layerfair credential add prometheus --role metrics`, and copy `ca.pem`
# and `credential` here from the kit that it writes.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: layerfair
    scrape_interval: 30s
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: credential
    static_configs:
      - targets: ["fl1.example.org:7400", "fl2.example.org:7400", "fl3.example.org:7400"]
