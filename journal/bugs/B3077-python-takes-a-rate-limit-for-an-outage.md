# B3077: Python takes a rate limiter's 429 for an outage

- Status: mended
- Promises: P212, P214, P326
- Tests: clients/python_takes_a_rate_limit_for_an_outage.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Put a proxy in front that limits each client's rate, as the known issues advise. On one 429 with `Retry-After` and a page of HTML, Python raises `UnavailableError` at once. The command line waits, and gets its answer.
- **Cause:** `read_reply` needs Peerlog's JSON before it looks at the status, and `backoff` never reads the header. The console says "Not asked" and does not ask again, since its `Answer` goes by `code`.
- **Fix:** any 429 is busy, and `Retry-After` stands in for `retry_after_ms`.

## Fix

Any 429 is busy, in Python and in the console, and `Retry-After` stands in for `retry_after_ms`. `test_copies.py` holds Python's half too. The console's was not tried in a browser.
