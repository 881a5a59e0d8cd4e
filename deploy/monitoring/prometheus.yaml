# Scrapes the pods of ../kubernetes.yaml from within their namespace, by the names of its headless services.
# Elsewhere, put `static_configs` in the place of `dns_sd_configs`. The rules need these jobs' names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: lakepin-query
    # A file with LAKEPIN_TOKEN, or with an OIDC token that the policy lets read `metrics`.
    authorization: { credentials_file: token }
    dns_sd_configs:
      - { names: [lakepin-blue, lakepin-green], type: A, port: 7470 }
      - { names: [lakepin-blue, lakepin-green], type: AAAA, port: 7470 }
  - job_name: lakepin-indexer
    authorization: { credentials_file: token }
    dns_sd_configs:
      - { names: [lakepin-indexers], type: A, port: 7471 }
      - { names: [lakepin-indexers], type: AAAA, port: 7471 }
