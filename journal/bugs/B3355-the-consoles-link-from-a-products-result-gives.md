# B3355: the console's link from a product's result gives an error

- Status: mended
- Promises: P215
- Tests: clients/console_exports_and_shows_what_is_on_screen.py

## How it showed

An independent test of the console in Chromium found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Steps: In the result of each product, follow "Choose a row to see why".
- Expected: That product's audit.
- Got: A red error, and a Try again that can't work. So it is for a row whose maker could not be read.

## Fix

A product's row leads to its audit. A row that is in doubt says so, and asks for no proof; the case does not try that.
