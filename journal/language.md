# Reading rules and queries

Any auditor can send a query, thousands arrive each second, and a program may be 16 MiB. So the parser has to be quick on small texts, and safe on
large and hostile ones. No rival design was built; these are the choices and the figures.

- **One statement at a time,** from an unbuffered token stream. ANTLR's usual way keeps every token and the whole parse tree.
- **SLL prediction only.** The usual recipe is SLL first and full LL on an error. This grammar never needs to know a rule's caller, so a second
  pass could not change the result, and bad text costs no more than good.
- **Limits inside the parser.** Depth is counted as rules are entered, since a check on the finished tree comes after the stack has overflowed.
  Stratification uses no recursion, for the same reason: a test has a cycle of 50,000 rules.
- **Safety is unit propagation,** not a search for an order, so it is linear in the body.
- **Errors come from the first choice at a token.** By the time a generated parser fails it has left all optional parts behind, and says "expected
  `)`" where `,` would do. The strategy remembers the state in which it first looked at the token.

Measured with a throwaway loop, on a machine with a load average of 70 on 32 cores:

| text | time |
|---|---|
| the audit query, warm | 5 to 8 µs |
| 16 MiB of facts | 2.4 s |
| 16 MiB of rules | 6.1 s |

A wrong guess: I took the bounded parse tree for bounded memory. The 16 MiB of rules ran out of a 512 MiB heap, and fit in 1 GiB: what is kept
costs some 60 bytes a token. An owner may do that to their own node, but an auditor must not, so a query is limited to a million tokens. Sharing
equal names between atoms would shrink programs, and has not been tried.

Where the interface is silent: several exports of a relation add up; `rel@self` is the same atom as `rel`, for every check; two `.index` lines that
give the same order make one index; and an auditor's errors never suggest a private name or tell its arity.
