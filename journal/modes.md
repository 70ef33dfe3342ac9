# Modes

## The problem

An audit left out a counterfeit bolt and called itself complete. The bolt's supposed maker did not list it, and `status` began with `part(P)`. It had to:
a rule was safe only if its own body bound every variable, so no rule could say "I have never heard of this part". The same gap meant that any exported
relation could be read whole. A mode, such as `.mode status(+, ?)`, closes both: callers must give the `+` columns, and the rules may rely on that.

## Where a mode is enforced

`Planner.plan` has no plan for a goal that fits no mode, so nothing can evaluate one. Every call from another peer already asks the planner for its plan.
Two paths do not, and each needed care.

- A query's text reads its own peer's stored relations directly, with no call. The checker refuses most bad queries with 400, but it must not speak of
  a relation that is exported only to named peers, and the rules may change between the check and the run. So the planner checks the query again, against the
  pinned and the current modes together. If the query does not fit, its atoms over relations with modes become ordinary calls, which are refused one by one.
- A continuation (the query's second call, made at the peer that the first call's answer names) declines the offer when there is no plan. The origin then
  makes the call in the ordinary way, and is refused.

Unfolding an alias is harmless, since it is done only when every column is given.

## A planner may drop a value that another peer requires

`Generalization` turns "is X a source of K?", asked for many X, into one walk with X left free. `BodyOrder` prefers a remote call with one constant to a scan of a local
relation that would have given it a second value. Both are large savings, and either can turn a call that fits as written into one that does not. A planner
knows its own peer's modes and respects them. It can't know the modes of a peer three hops away.

| option | verdict |
|---|---|
| Never drop a value that reaches another peer | Brings back the quadratic cost that [generalization removed](evaluation.md), for everybody, to serve a rare case |
| Assume that other peers have this peer's modes for a relation of the same name | Right for the standard rules, and a wrong refusal as soon as one member is stricter |
| Publish modes in the directory | Rules change without the directory, and a private relation's name would leak |
| **After a refusal, run the query once more with plans that drop nothing** | Chosen. A query that fits pays nothing. One that really fits no mode starts twice before it is denied |

These were argued, not measured: the first three are wrong or slow by construction. The second attempt uses the same versions and sends no row twice, like any other.
`ModesTest` has a case for each path above.

## Testing

`tools/simulate --modes` adds modes to the random programs, different at each peer and version. Its oracle treats a call that no order could fit as unreadable,
and accepts a denial only if some call misses a mode when bodies are run as written. With the second attempt switched off, it failed within 200 seeds. With the current modes
ignored under `as_of`, it did not fail in 600, so only `ModesTest` and the black-box checks guard that path.

It found one fault. In `?- X > 1, n(X).`, where `n` needs its column, the checker said that nothing gives `X` a value, and did not mention the mode. It now blames the call first.

## A wrong guess

We first meant to apply the current modes to every call under `as_of`. That would have broken old rules that read their own relation freely, and so made an old
answer unrepeatable although the question itself still fits. The current modes now restrict only calls from outside the rules, as the current exports do.
