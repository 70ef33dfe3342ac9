# B3072: a withdrawn notice is never told, if any product gains a non-member's part that night

- Status: mended
- Promises: P112, P378
- Tests: clients/withdrawn_notice_is_never_told.py, RandomNightsTest

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause comes from reading the code.

- **Steps:** Smelt withdraws a notice that affected DOOR. That night HATCH, which never had the ore, gains a non-member's part with no bill. No digest tells that the recall has ended. It stays in `findings` for as long as that part has no bill, and is listed nowhere.
- **Cause:** `lastLoss` in `Alerts.add` is the latest of all unknown parts, of any product, also of those that were never known.

## Fix

`Losses` dates a recall's unknown part by the portfolio's row of it, or else by `FormerBills`. So a part that never had a bill hides nothing, and a lost one hides only what was in its own products.
