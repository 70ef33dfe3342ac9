# B3063: a non-member's part with no bill is not `unknown` if it comes through a reseller

- Status: mended
- Promises: P246, P247, P354
- Tests: TraceEdgesTest, clients/resold_part_with_no_bill_passes.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** A dealer has the line `GEARBOX,GEARBOX,Gearwell,1`, where Gearwell is a non-member. Nobody gives the gearbox a bill, or calls it raw. Its customer's `recalls` and `screen` pass. If the customer buys the same gearbox from Gearwell itself, both say `unknown`.
- **Cause:** `has_bill` takes that line for a bill, and it leads back to the same node. `Records.take` counts it in `withLines`, so the gap is not `NO_BILL`. `LotGraph.link` does not, so it is not `LOOP`. The audit's row lacks `unknown_contents` too.
- **Fix:** a line whose part and answering member are the node's own is no line, in `Records`, and in the audit's judgement.

## How it was mended

A line whose part and answering member are the node's own is no line to `Records`, so the part has no bill. See [the design](../what-a-recall-reads.md), which also has the cost.

The audit's row has `unknown_contents` for such a part too, unless its reseller lists it as raw (`EveryReasonTest`).
