# Signed records and reports

**The problem.** A record was unsigned JSON. Its findings could be removed and its digest made again, and the only real check needed a token and every supplier's old versions, which last 30 days. Contracts ask for 7 to 30 years.

The formats are those of bc0c0773: the field `signature`, the report's layout 1, and `retired-authority` lines in `ca.pem`.

## What is signed

The node signs as it sends, since a route that signed a client's digest would sign anything. Only the last option was built, so the others have no measurements.

| option | why not |
|---|---|
| the whole record as a JWS payload, or in CMS | the file could not be read or searched, and the node would hold all rows |
| the existing digest | it sorts whole rows, so the node would hold them, where now it spills to disk |
| a running hash, in the order of sending | no memory, but records would lose their sorted rows, and two could not be compared by line |
| a sum of the rows' hashes | no memory and no order, but a short sum can be forged, and a long one is cryptography of our own |
| **the sorted hashes of the rows, in a compact JWS** | chosen. 64 bytes a row, and Nimbus was already a dependency |

The hashes are taken of the rows that leave, so an answer that is cut short is signed as the client has it. The sort runs off the event loop.
With a million rows, `peerlog query` took 3.9 s, and 6.9 s with `--record` (one run each, on four shared cores). A script in Python, written from docs/records.md with no JOSE library, verified a portfolio's record.

Checking that million rows had not ended after nine minutes. We had expected any trouble in the hashing, but it was the old test for repeated rows: `Set.copyOf` probes linearly, and pairs of small numbers have few hash codes. With a sort the whole check takes 4.6 s.

## Keys that change

Each key of the authority endorses the next, and the signature carries that chain, so an old `ca.pem` vouches for a new record. The chain can't serve the other way, since anyone can endorse the present key with one of their own.
So `ca.pem` lists retired keys, on lines that TLS passes over.

Nothing records when a key was revoked or retired, and there is no trusted clock. Refusing such keys would void every record of a member that has replaced a node. So they count, with a warning, up to the time at which `ca.pem` was written. A time stamp by RFC 3161 would close that gap, and needs a service outside the consortium.

## The report

A page that only carried its record could show "passed" above a record with findings, and verify. So the page follows from the record alone, and `verify` makes it again and compares. The price is that layout 1 can never change, which a kept file in the tests enforces.
That covers `Conclusion`, `RecordJson.print`, and the question and warnings in `AuditRecord`.
