# Written by `ringserve deploy`. The files that it names are beside it.
global: { evaluation_interval: 5s }
rule_files: [alerts.yml]
# With more than 8 s between scrapes, a short burst of refusals may be missed.
scrape_configs:
  - job_name: ringserve-loader
    scrape_interval: 5s
    scheme: https
    tls_config: { ca_file: ringserve-authority.crt }
    authorization: { credentials_file: ringserve-monitor.token }
    static_configs: [{ targets: @@loaders }]
  - job_name: ringserve-gateway
    scrape_interval: 5s
    scheme: @@gateway_scheme
    tls_config: { ca_file: ringserve-authority.crt }
    authorization: { credentials_file: ringserve-api.key }
    static_configs: [{ targets: @@gateways }]
