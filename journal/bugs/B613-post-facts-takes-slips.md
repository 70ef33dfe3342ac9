# B613: `POST /facts` takes slips that a load refuses

- Status: mended
- Promises: P72, P160
- Tests: SlipGateTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A line under `00471` for `00417`, or a revocation of `00471`, gets 200. The audit passes. The same rows as CSV are refused. Shown in 3 of 3 runs; the control passes. Admitted: loading, B350.

## Cause

SlipCheck.java looks only for like spellings. Fix: run the load's checks once the peer has parts, with `skip_check` to lift them; or report stray bills and revocations in `status` and the portfolio.

## Fix

`POST /facts` goes through the same gate as a load. As its facts may come in any order, a row that matches nothing gets a warning. It is refused if it is one slip or one swap from a part whose audit could pass. See [one gate](../one-gate.md).
