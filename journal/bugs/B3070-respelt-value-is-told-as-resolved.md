# B3070: a finding that only changes its words is told as new, and then as resolved

- Status: mended
- Promises: P112, P248
- Tests: clients/respelt_value_is_told_as_resolved.py, MonitoredTracesTest, RandomNightsTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** A maker writes `LEAD` for `lead`. The digest has "1 new, 1 resolved". Or lots are recorded, and show that a serial number which was `possibly affected` is `affected`. The digest lists that serial number's recall under "Resolved". `resolved` comes last, so a receiver that closes a ticket by part and maker closes this one.
- **Cause:** `Alerts.Subject` has the status, the value's spelling and the notice's `kind` in its identity.

## Fix

A finding's key is its part and maker, with the notice and issuer, or the value's key and list. Another status or kind is `changed`, with `was`. Another spelling of one value is no change. A lot that only turns out to have a known lot of the part is not in `removed_products`.
