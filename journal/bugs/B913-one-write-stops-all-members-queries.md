# B913: one `POST /facts` stops other members' requests

- Status: mended
- Promises: P54, P55
- Tests: stress/one_write_stops_all_members_queries.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs a hostile member.

A loader sends 200 certificates and 20 revocations (1.8 MB) whose standards begin with 8,000 zeros, and hangs up. Another member's audits on that node all get 429 at their deadlines. Shown in 3 of 3 runs; the control passes.

## Cause

SlipCheck.java:147 spends one unit of fuel for each pair, but each makes four skeletons, and Spelling.java:44 rescans the run of zeros for every zero. So it keeps B916's permit for 1,024 such pairs at a time. Find the run's end once, make each skeleton once, and spend fuel by length.

## Fix

A skeleton takes one pass, and spends fuel by its length. The gate runs on the request's own thread, which gives way to queries once it has done much work. See [one gate](../one-gate.md).
