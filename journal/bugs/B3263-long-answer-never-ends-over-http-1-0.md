# B3263: a long answer never ends over HTTP/1.0 with keep-alive

- Status: mended
- Promises: P35
- Tests: HttpSemanticsTest, contracts/long_answer_never_ends_over_http_1_0.py

## How it showed

An independent review of the code against outside contracts found it at 55954b78. The client still waited for the end of the body 10 s after the deadline.

## Cause

A long answer relies on chunks, which HTTP/1.0 lacks. So the reply had no length, and the connection stayed open. A backup had the same fault.

## Fix

`ReplyHeaders` closes such a connection after any reply of unknown length, whatever the route, and says so in the head. Other replies still keep it.

## Test

`HttpSemanticsTest.anAnswerOfUnknownLengthToAnHttp10ClientEndsWithItsConnection` failed without the fix.
