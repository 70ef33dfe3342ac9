# B1154: an honest record is called forged

- Status: mended
- Promises: P111, P98
- Tests: access/honest_record_is_called_forged.py

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

A replica moves to a node that holds another peer, by the manual. After the owner's key is replaced, that node's records get `NOT VERIFIED`, offline and online, for good. So do all its records while it runs 0.2.0 under an upgraded administrator.

## Cause

A certificate with a standby's mark counted only with a placement inside the signature, by the key that the mark names.

## Fix

`ca.pem` lists each key that stood by for a peer and was then placed, and the peer's present placement counts online. So such a record needs a `ca.pem` from after the move. That also covers those made already.
