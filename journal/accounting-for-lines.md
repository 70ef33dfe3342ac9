# Accounting for every line of a file

## The problem

Independent tests of the feeds found over twenty ways in which the reader dropped a line, or kept a withdrawn row, with exit code 0 (B606, B608, B609, B664 to B685). A lost line looks like a clean bill, so no later check can see it.

## The rule

Each line gives a row, is refused, or goes into `LeftOutLines` with its reason, which the report prints. `RandomFilesTest` writes 200 bills in random dialects, which must all load, and damages each in eight ways. A damaged file must give the same rows, or be refused.

## A title, or a row above the header

In a file of one column of texts, any title reads as a row.

| option | why not, or why |
|---|---|
| Refuse every such title | The interface promises that titles are taken. |
| A key for the title's length | A new setting; `skip` can already name the line. |
| **Judge by the lines around it** | Taken. An empty line below it, the relation's name, or a phrase among single words, makes a title. So does a line that is unlike the rows and stands where no sorting would put it. |

A row can still be taken for a title if someone types an empty line below it, or, in a list where that can pass nothing, if it alone is a phrase, such as `Acme Tool Works` above `Timken` and `Wurth`. The report then quotes it.

## Unread columns

Refusing every unread column of a certificate would be simplest, but a plant or a description must still load. So values decide: a word that ends a row, or marks that only some rows have.
A column with an unknown name and private codes, such as `Z1` and `Z9`, can't be told from a plant, and is only named.

A column in `skip` stays watched. Otherwise the advice to skip `Withdrawn` would let `Suspended` through on a later night.

## Stray quotes

Counting separators in a quoted field missed empty lines. Reading its later lines as rows refused any two-line note in the first column, as the random test showed at its fifth seed. Asking that two of its lines read as rows missed a product's line, which has no quantity (B1120). So two must be whole lines, and one of them a row.

## What it costs

A `sync` needs a file for every section of its mapping. A blank under `only` must be listed. Under a one-byte encoding, a file is read once more, up to its first byte that is not UTF-8.
