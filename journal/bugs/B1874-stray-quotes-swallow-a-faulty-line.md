# B1874: stray quotes swallow a line that has a mistake of its own

- Status: mended
- Promises: P153, P157
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the mends to the feeds suspected it. The reader takes such a file, and gives one row for its two lines.

## Cause

`StrayQuotes` looks for a second reading of the file, and a line that would be refused gives none.

## Why it stayed open

Such a line has the shape of a description, such as `steel, zinc, plated, M6, long`. The mend of B1738 first refused more spaced lines, and `RandomFilesTest` showed a sound bill refused.
That mend also let through a sound, spaced line below one that stops short. The earlier test of their numbers is back for it.

## Fix

A line break inside quotes needs `multiline`, whatever the lines look like. See [the decision](../a-contract-for-columns.md).
