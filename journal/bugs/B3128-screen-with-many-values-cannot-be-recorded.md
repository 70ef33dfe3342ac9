# B3128: a screen with many distinct values can't be recorded

- Status: mended
- Promises: P250, P97
- Tests: size/screen_with_many_values_cannot_be_recorded.py

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** 300,000 parts each declare another value of 55 characters. Run `peerlog screen TOPIC --record FILE`.
- **Seen:** It exits with 1, "the reply was cut short or is not JSON", after asking both copies. The reply is whole, and without `--record` the command passes. The monitor always asks for a signature. A supplier decides how long the values are.
- **Cause:** `RecordSignature.Signer.sign` puts all `values` into the signature. From 15 MB of them, that one string is over Jackson's default of 20 million characters, which `client.Json` does not raise. That cause is from reading the code.
- **Fix:** Sign a digest of the values, and keep them in the record. Bound what a verdict lists.
- **How often:** 3 of 3.

## How it was mended

The client, the record's reader and the monitor now take a JSON string of any length, so the signature is as it was, and 0.4.0's records verify as before. A digest would have changed the record's format for no other gain.
