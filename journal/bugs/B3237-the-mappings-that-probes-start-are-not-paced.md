# B3237: the mappings that probes start are not paced

- Status: open
- Promises: P237, P52
- Tests: none
- Kind: overload
- Symptom: The mappings that probes start are not paced.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: Probes start mappings, which are not paced. On a cold cluster, two to three times as many audits were refused with probes as without. A dense graph takes 100 MB of paths, for no gain.
- Admitted in: journal/probes.md; journal/first-night.md.
- Cause, and a fix: `Mapper` has no budget, and does not give up on a dense graph. Medium.
