# B3127: every audit reads all of the asked peer's waivers, twice

- Status: open
- Promises: P29, P103
- Tests: size/each_audit_reads_every_waiver.py
- Kind: overload
- Symptom: Every audit reads all of the asked peer's waivers, twice.

## How it showed

An independent test at the system's limits found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Load 100,000 waivers about other parts, and audit a product that has one part.
- **Seen:** Each audit reads 232,265 facts and takes 0.35 s of the core, also the twentieth. It needs 9. With 300,000 waivers it takes 1.8 s.
- **Cause:** `EvidenceQuery.WAIVER_RULES` fetches `waived` with nothing bound, and again for its count.
- **Fix:** Ask for the waivers of the parts that are findings, at the verdict's version; or keep the parsed waivers until their relation is written.
- **How often:** 3 of 3.
