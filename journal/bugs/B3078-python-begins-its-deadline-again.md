# B3078: Python gives the second copy the whole deadline again

- Status: mended
- Promises: P212, P326
- Tests: clients/python_begins_its_deadline_again.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A supplier is down. Ask with `deadline=20`, and kill the asked copy after 15 s. Python returns after 35 s. The command line keeps the deadline.
- **Cause:** `Copies.ask` encodes `deadline_ms` once, and `_read` sends that body to each copy.
- **Fix:** encode the time that is left for each copy, as `QueryCall.run` does.

## Fix

`Copies._read` encodes the question for each copy, with the time that is left, and asks no further copy once none is.
