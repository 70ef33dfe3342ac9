# B1800: queries that wait for an absent peer pass for a crowd

- Status: mended
- Promises: P31, P52
- Tests: promises/waiting_queries_pass_for_a_crowd.py

## How it showed

An independent test of the core found it at fae2f5a7, on four idle nodes with the default settings.

Both of a supplier's nodes were paused, and another node was asked 20 or 30 queries of two rows each, with deadlines of 2 s. All got 429 after 0.8 s.
With 10 such queries, or with 100 that allowed 5 s, each named the supplier as `unreachable`. So did 30 when the two nodes were killed instead. With only one of them paused, all 30 completed.

## Cause

This is from reading the code. `Admissions.tick` takes 16 running queries for load while `usedMillis` is under a minute. That counts only the time in which a query was running, so a lightly used node stays new for long.
`isCrowded` also counts the queries that only wait for a peer. `review` lets such a query go only if it is not threatened, which it now is, and so withdraws it at its last chance.

## Fix

A new node no longer takes many open queries for load while its workers rest and some node is silent.

## Test

`acceptance/cases/run.py B1800`. Its control asks five queries.
