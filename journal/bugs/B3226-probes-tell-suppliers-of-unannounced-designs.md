# B3226: probes tell suppliers of unannounced designs

- Status: mended
- Promises: P78
- Tests: ProbesTest

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. With no query, probes sent suppliers the part numbers in every bill, also of assemblies that are in no product.

## Cause and fix

`ProbeStarts` took every assembly. A member that lists products now starts only from those (`StartKeys`), and from its links, which other members' calls have made.

## Test

`ProbesTest.aDesignThatIsInNoProductIsShownToNoSupplierUntilItIsListed` failed without it.

## Cost

Where members do not list the parts that they sell into a loop, probes found 11 of 472 loops, and the p99 of new audits rose from 0.6 to 2.8 s. See [the counts](../probes-yield.md#probes-from-products-alone).
