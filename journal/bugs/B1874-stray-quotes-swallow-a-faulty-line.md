# B1874: stray quotes swallow a line that has a mistake of its own

- Status: open
- Promises: P153, P157
- Tests: DoubtfulLinesTest
- Kind: false-pass
- Symptom: Two stray quotes swallow a line of a bill, if that line has a bad quantity such as `AR`, and a space after each comma.
- Workaround: Have the export double its quotes.

## How it showed

An independent test of the mends to the feeds suspected it. The reader takes such a file, and gives one row for its two lines.

## Cause

`StrayQuotes` looks for a second reading of the file, and a line that would be refused gives none.

## Why it is open

Such a line has the shape of a description, such as `steel, zinc, plated, M6, long`. The mend of B1738 first refused more spaced lines, and `RandomFilesTest` showed a sound bill refused.
That mend also let through a sound, spaced line below one that stops short. The earlier test of their numbers is back for it.
