# B1214: a revision that adds `@types/react` beside `react` is refused

- Status: mended
- Promises: P173
- Tests: NewNumbersTest

## How it showed

An independent test of imports found it at f859535e. It needs plain use.

a82eeb51 took it. `@types/lodash` with no author, beside a `lodash` that has one, was refused too.

## Cause

The comparison with stored names ignored that the document itself lists both.

## Fix

There is no objection if every document that has the new number has the known part too, since their audits reach it. A document with only the new one is still refused.
