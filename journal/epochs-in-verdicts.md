# Epochs in verdicts

## The problem

Two machines that go back to snapshots give lost writes' numbers to new ones, and [can't know it](bugs/B1571-two-snapshots-use-numbers-again.md).
`as_of` then gave a second complete answer for one version. `verify` passed a record if its rows happened to agree, and otherwise accused it.

## The rule

A version and its epoch name one state. Sites already reported both, so that an origin could notice a restore in mid-query.
The verdict now gives the `epochs`, and a request may send them back beside `as_of`. The origin starts its account of such a peer with the epoch that was named, so the check that it already had refuses the report before any row leaves.

## The options

| option | outcome |
|---|---|
| Send the epoch to the site, in its pin | Not built. It needs a wire version, and a supplier that runs 0.3.0 would go unchecked. |
| Let each client compare two verdicts | Not built. It is the same logic in Java, Python and JavaScript, and comes after the rows. |
| Put the epoch into the version, as `7@2f0c…` | Not built. Versions are numbers in the interface. |
| A field `epochs` in the record | Not built. The released `verify` calls a record with an unknown field DIFFERENT. And a released client's records would no longer match the node's signature. |
| **A claim in the record's signature** | Chosen. Every client already keeps that whole, and every `verify` passes over a claim that it does not know. |

## What it costs

About 25 bytes of each verdict, and 35 of each signature, for each peer that took part. A node of 0.3.0 refuses a request with `epochs`, so clients send only those that a verdict or a record gave them.
