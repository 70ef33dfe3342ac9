# B3101: one supplier's denial makes products that do not use it `unknown`

- Status: mended
- Promises: P230, P242
- Tests: FailedCallsTest, forms/one_denial_spoils_unrelated_products.py

## How it showed

An independent record of clients' requests under faults found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Smelt exports `source` and `component` only to itself, as standard-rules.md advises for a secret bill. Only Acme's HATCH uses Smelt. `upstream` is complete for DOOR, with no finding, and for STEP, with one. Either of these then spoils `products`:
  1. Rivet, which is inside DOOR, exports its bills only to its customers, and Acme is one. DOOR is `unknown`, waiting for `smelt`.
  2. Acme has the rule `certificate(P, "AS9100", Until, 2020-01-01) :- granted@certifier(self, P, Until).`, and the certifier is up. Every product is `unknown` with 0 findings, so STEP loses its `fail`.

  No node has failed, so it stays so every night. With Smelt down instead of denying, the second gave the right results. The manual's exception is for a maker's rules that wait for another member; here every member but Smelt has answered.
- **Cause:** for Smelt's sparse dossier, the form counts `component@smelt` or `source@smelt` (`EvidenceQuery.LINE_RULES`, `AwaitedParts.RULES`). That is denied one level below the query. `Ledger.takeReleases` has one `deepestFailure` for the whole attempt, and so releases no wait above it.
  The counts for Rivet's sparse dossier are such waits, and so are Acme's own dossiers, which are aggregates over a call to the certifier. They never get a value, so `ProductWaits` takes those parts for awaited, and names every missing peer. This is from reading the code.
- **Fix:** let a failure hold up only the waits that rest on it. Sites away from the origin already ask their own callees (`Inquiries`); the origin's site could do the same once a failure blocks a release.
- **Seen:** in every run of the case, and 18 times in the records.

## Fix

[A failure travels to its callers as an answer does](../failures-travel-as-answers.md), and holds up only the waits that it reaches. `FailedCallsTest` fails without that.
