# B3232: `products` names peers that a product does not need

- Status: open
- Promises: P242
- Tests: ProductsTest
- Kind: answer
- Symptom: `products` names peers that a product does not need.
- Workaround: Audit that product by itself.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Fault: With a silent certifier, `products` names every missing peer in `WaitingFor`, also those that the product does not need. Two fresh answers also differ in which parts have "no evidence".
- Admitted in: standard-rules.md; journal/promise-check-of-0.4.0.md.
- Cause, and a fix: The verdict does not say who asked whom, and a maker's negations wait in one batch. Medium.

## What was tried

The origin has only the list of missing peers, and the parts whose counts did not come. So the attempt named, for such a part, just the missing peers that make no part of the walk, if there were any.
That passed this bug's test, and failed `aProductWaitsForACertifierThatIsAnotherProductsSupplier`: a certifier that also supplies another product was left out, and the product named only a peer that it does not need. Naming too few is worse, so it was dropped.

An exact answer needs the entry that [tells a caller of a failure](../failures-travel-as-answers.md) to carry the peer, through every join and wait, and a way for a form to read it for each part. That changes the wire, and tells a maker whom its callee asks. It was not built.
A product's own `upstream` names exactly the peers that it needs.
