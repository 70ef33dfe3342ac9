# B1214: a revision that adds `@types/react` beside `react` is refused

- Status: open
- Promises: P173
- Tests: writes/scoped_package_is_refused.py
- Kind: operations
- Symptom: A document that adds a scoped package beside its namesake needs `--skip-check`.

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

a82eeb51 took it. `@types/lodash` with no author, beside a `lodash` that has one, was refused too.

## Cause

The comparison with stored names ignored that the document itself lists both.
