# B853: forked Python workers swap answers, so a failing part passes

- Status: mended
- Promises: P113, P213
- Tests: clients/forked_workers_swap_answers.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use (of `multiprocessing`, with a loopback address).

A script asks one query, and then audits two parts in a `multiprocessing.Pool` with the same peer. The part with no certificate gets `passed == True`: the other's answer. Over TLS nothing was swapped in 48 requests; a lone address gave `UnavailableError`. The documents promise threads, and don't mention processes. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_copies.py:44. The children inherit httpx's open socket, and each reads whichever reply comes first. Make a new `httpx.Client` when `os.getpid()` has changed.

## Fix

Each process has its own connections.
