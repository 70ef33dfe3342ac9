# B490: the tokens' link stays silent after a cut

- Status: mended
- Promises: P81
- Tests: KeyringsTest

## How it showed

In `three-copies` with seed 5206, once. A replica had been cut from its primary for 4 s, and was in step again. A token that was made a second after the cut got 401 there.

## Cause

Read from the logs, and not reproduced on real nodes. The copies' link was found lost and dialled again. The tokens' link was never probed, so it was never reported lost, and we infer that it waited out TCP's back-off, which grows with the length of the cut. A revocation would be as late.

## The mend

An offer that has had no answer now brings a probe. A new token waits 1.5 s for the second replica, and not 0.5, which covers one more offer.
