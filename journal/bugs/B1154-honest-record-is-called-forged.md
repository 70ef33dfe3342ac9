# B1154: an honest record is called forged

- Status: open
- Promises: P111, P98
- Tests: access/honest_record_is_called_forged.py
- Kind: answer
- Symptom: `verify` exits with 5 for a true record, if its node was admitted before it was placed, and runs 0.2.0 or has a new owner's key.

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

A replica moves to a node that holds another peer, by the manual. After the owner's key is replaced, that node's records get `NOT VERIFIED`, offline and online, for good. So do all its records while it runs 0.2.0 under an upgraded administrator.

## Cause

A certificate with a standby's mark counted only with a placement inside the signature, by the key that the mark names.
