# B3070: a finding that only changes its words is told as new, and then as resolved

- Status: open
- Promises: P112, P248
- Tests: clients/respelt_value_is_told_as_resolved.py
- Kind: answer
- Symptom: A finding that only changes its words is told as new, and then as resolved.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A maker writes `LEAD` for `lead`. The digest has "1 new, 1 resolved". Or lots are recorded, and show that a serial number which was `possibly affected` is `affected`. The digest lists that serial number's recall under "Resolved". `resolved` comes last, so a receiver that closes a ticket by part and maker closes this one.
- **Cause:** `Alerts.Subject` has the status, the value's spelling and the notice's `kind` in its identity.
- **Fix:** identify an alert by its part, maker, and notice and issuer, or value's key and list. Tell the rest as `changed`, with `was`.
