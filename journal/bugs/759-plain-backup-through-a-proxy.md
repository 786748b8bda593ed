# 759. A backup to loopback went to a proxy in plain HTTP

## How it showed
Found by an independent test of the libraries and services that parvol relies on, on 0.2.0. With `http_proxy` set, all 13 requests left for the proxy, with the volume's bytes readable.

## Cause
Plain HTTP was allowed because the endpoint was loopback, and the library's client obeyed the proxy variables.

## Fix
No proxy is used for loopback, nor for any plain request unless `AWS_ALLOW_HTTP` is true. That also keeps a metadata service's keys from a proxy.

## Tests
`a_backup_to_loopback_goes_through_no_proxy` in `parvol/tests/copies/backups.rs`.
`testing/cases/backups/https-and-proxies.py` shows that HTTPS is still verified, and that another host is still reached through the proxy.

## Cost
None.
