# B3203: a base quantity in words, or in a code, makes totals 100 times too large

- Status: mended
- Promises: P157
- Tests: FollowedAdviceTest, files/base_quantity_in_words_or_a_code.py

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: the title is `Quantities per hundred`, `Base-100` or `QTY100`.
- Cause: `TitleNumbers` goes by shape. Fix: treat a bill's title as a column, to be refused once until `ignore` names it, unless its only words are parts of that file, days or times. The pattern to paste exists already.

## How it was mended

`TitleNumbers` doubts the word `per`, and any number but 1, also inside a code, unless it is in a day, a time or one of the file's parts. So a title such as `Rev B2` is now refused once, until `ignore` names it.
