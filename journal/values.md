# Dates, decimals and order

## The problem

A new user got these answers, each marked complete. A certificate that had expired was `certified`, because the language had no dates and read
`2027-04-04` as a subtraction. With `expires: text`, the test `Expires >= 20270101` passed the year 1999, because all text sorted after all numbers. And a
quantity of `0.25` could not be loaded. The figures below were taken on three cores of a machine whose load average was over 25.

## The bytes of a value

The engine compares and hashes rows as bytes, so equal values need equal bytes. Stores already held the old form, in which every first byte was taken:
0 begins an integer, and any other varint is a text's length plus one.

| option | for | against |
|---|---|---|
| Renumber the first byte | a date takes 4 bytes | every store, log and backup must be converted |
| Store a date as an integer, and let the column say what it is | no new form | a derived relation has no types, so a date would equal a number |
| **Use varints that end in a zero byte**, which no writer makes | old data is read as it is, and a date or a decimal is skipped exactly as an integer is | a date takes 6 bytes, where the integer 20270404 took 5 |

`ByteWriter` describes the form. A whole number is always an `Int`, so `1.0` and `1` can't differ. The reader refuses every form but the shortest, since
another member could otherwise send one row twice. Reading a decimal by way of `BigInteger` took 110 ns; a path for those that fit in a `long` made it 57 ns.

As the leading value of an index, a date or a decimal is stored as a text that starts with the byte `ff`, which UTF-8 never has. That needed no new kind of key.

## Rules that are already installed

Rules are stored as text, and parsed again whenever a store opens. A stricter parser would have kept some nodes from starting. The first idea was to try the
new parser and fall back on the old. That fails silently: `due(P, today)` is valid under both, and means something else in each. So rules are stored
with their edition of the language, and `FirstEditionLexer` keeps the old meaning of `today`.

Two old meanings were not kept, though that breaks the promise that `as_of` repeats an answer. Ordering across kinds is an error in every edition, and a
real date is never a subtraction. Both gave wrong answers, and now give an incomplete one that says what to mend. `UpgradeIT` started from data that the old code wrote.

All of this was later deleted, editions included. Nothing had been released, so nobody had such rules to keep.

## Finding mixed kinds early

`Kinds` infers a set of kinds for each column and variable, and refuses a comparison whose sides have none in common. It visits each relation once, after
those that it uses, and takes a recursive call to be of any kind. A fixpoint would catch a little more, but a hostile program could make it visit a
large rule thousands of times, and whatever is missed is still caught while the query runs. An auditor's query is checked only against the relations that
are exported to all, so that no error tells a private column's type.

## Order and limit

Sorting is outside the engine, in `OrderedAnswer`. Two ways to hold a million rows of three columns were timed in a loop, ordered by a decimal:

| | while rows arrive | after the verdict |
|---|---|---|
| a list, sorted at the end | not timed; only appends | 1.1 to 1.3 s |
| **a tree** | 3.1 to 3.6 s | 0.10 to 0.15 s |

The list takes a third of the CPU, and lost all the same. A query that waits for a dead peer gets its verdict at the deadline, and the client is owed that within one
second. The tree does its work in small steps before the deadline, and the same few lines keep the first rows under a `limit`. Sorted runs with a final merge might
have both merits, and were not built.

On two nodes, a million such rows took 1.5 s unordered, 1.3 s with `order by … limit 10`, and 5 to 9 s in full order. A limit bounds the memory of the
sort, but the engine still finds every row, and still remembers each in order to drop repeats.

`why` under a limit first asks the query itself, since a row can be true and yet not be among the first.

## CSV over HTTP

A warning line, an HTTP trailer, or a connection that is dropped at the end would each let rows stream. But a spreadsheet ignores trailers, and many scripts keep
what they have received. So the node holds the file until the verdict, and an incomplete answer is an error with no rows. The million rows above took 1.8 s as CSV.

## Whether the simulation would notice

The oracle has its own arithmetic, on whole counts of 10^-18. Three faults were put into the engine in turn. Rounding toward zero failed seed 40, and a fixed `today` failed
seed 4. Allowing an order between kinds failed only at seed 1,881, so `ValuesTest` covers that directly as well.

## What went wrong

- The JDK's `indexOf` takes quadratic time on texts that are chosen for it, and its case mappings look at a letter's neighbours. A rule's author chooses the
  texts, and one step of a rule can't be interrupted. So `contains` is Knuth, Morris and Pratt's search, and case is mapped one letter at a time.
- The simulation's oracle guesses the number 1 for a value that it can't know, and guesses that a comparison which fails is true. Once programs had dates,
  a guessed 1 could stand in a date column, pass every bound, and be counted up for ever. No seed in CI met that, but a longer run hung. The first repair made arithmetic on a guess
  give the guess again. That made the oracle wrong, since a guess can also be a true value, and 2 seeds of 8,687 showed it. The oracle is now as it was, and the
  programs count a new date from `today`, which makes it a date whatever was guessed.
