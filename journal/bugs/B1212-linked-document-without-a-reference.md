# B1212: a link to another document is ignored without a `bom-ref`

- Status: open
- Promises: P178
- Tests: writes/linked_document_without_a_reference.py
- Kind: false-pass
- Symptom: A component with a document of its own passes on a few nested lines, if it has no `bom-ref`.

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

It is B1026, with the optional `bom-ref` left out.

## Cause

Such components were remembered by their references.
