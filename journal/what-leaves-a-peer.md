# Private values in proofs and verdicts

Exports were checked for each relation, but values flow between relations. A proof showed a secret supplier through a public premise (B623), and a verdict through a peer's name (B899).

Withholding whatever touches a private relation is simple, and was rejected. In `source(P, X, M) :- bom(P, C, S), source@S(C, X, M).` the bill is private, and yet the whole chain is wanted in a proof, and an unknown supplier by name.
Those values are no secret, since the rule beside it exports them. So `Exposure` follows columns: one that some rule copies into an exported column may be shown, and any other may not, nor anything that is joined to it.

It judges columns, and not rows. If a rule exports some of a column's values, a verdict may name others of that column. Knowing which would take a query for each.
For proofs that was too weak, since the standard rules export every column of `bom` ([B1150](bugs/B1150-proof-leads-up-to-an-assembly.md)). There the exporting rule's whole body must be found in the proved rule.

`NoninterferenceTest` asks two consortia that differ only in private facts, and compares whole replies. `facts_read` still differs under a member's own rules (B622).

The analysis runs only for a proof or an unknown name. Counting the rows in a dossier for the log (B894) is one more pass over its packs, in every form.
