# B3072: a withdrawn notice is never told, if any product gains a non-member's part that night

- Status: open
- Promises: P112, P378
- Tests: clients/withdrawn_notice_is_never_told.py
- Kind: answer
- Symptom: A withdrawn notice is never told, if any product gains a non-member's part that night.

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Smelt withdraws a notice that affected DOOR. That night HATCH, which never had the ore, gains a non-member's part with no bill. No digest tells that the recall has ended. It stays in `findings` for as long as that part has no bill, and is listed nowhere.
- **Cause:** `lastLoss` in `Alerts.add` is the latest of all unknown parts, of any product, also of those that were never known.
- **Fix:** count only a part that was known, in one of the finding's own products, as `LostBills.hiding` does.
