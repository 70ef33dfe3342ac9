# B1525: a site certificate counts before its first day, if that column has a longer name

- Status: mended
- Promises: P140, P155, P157
- Tests: audits/site_certificate_counts_before_its_start.py, DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 8402eae0. It is B1323 for a site certificate, which is often issued before it starts. `not_before` and `From` are ignored too, and all the site's parts pass. `Valid from` is refused.
Beside a part's certificate, a dry run also takes a later day under `Valid as of`, `Date of certification` and `Issue Date UTC`, and `12/25/2099` under `Valid since`.

## Cause

`Validity.isApproval` lacks `site_certificate`. `PERHAPS_A_START` looks only at a name's end, and a day that can't be read is passed over there.

## Fix

Values decide, where names can't. If a file of certificates or waivers has no `issued`, a day between today and its end is refused in any unread column, unless the name speaks of a plan, such as a renewal or an audit.
With `issued`, a later day is refused under a name that has a word of starting anywhere in it, in either order of day and month. Site certificates count too.
