# B24: a supplier makes an honest maker appear to certify a counterfeit

- Status: mended
- Promises: P15, P86
- Tests: LyingMemberTest, LyingSupplierTest, ForgingSupplierTest, security/supplier_forges_honest_makers_pass.py, security/supplier_lies_in_replies_to_visits.py

## How it showed

A supplier that broke the protocol got a complete audit with the row `FAKE, maker, certified`, although the honest maker did not list that part.

## Cause

The origin checked only which node had delivered an answer to the query's second call. There were four ways round that, of which the review had found the first two.

1. A peer that declines an offer sends the row on, unread, to any inbox. So the supplier offered a finished row.
2. The digest of the second call was mixed into the tag by XOR. So the supplier had the maker answer for another part, and cancelled the digest beforehand.
3. Any node could answer for a name that the origin's directory lacks. So a maker that is no member certified the part, in an audit that should have been incomplete.
4. Either copy's node could answer, whichever the attempt used. So the host of the origin's replica could answer for the origin, in an audit that was asked at the primary.

## Fix

A continued answer is a kind of batch entry of its own, which only `ContinuedSubquery` writes, and the digest has its own field.
`JoinTable.ContinuedAnswers` drops any other kind, and any other digest. It does not end the attempt, which would blame the honest maker's link.

The second half of the row counts only from the copy that the attempt's route uses for the peer that the row names. From any other node the origin takes the first half, and asks that peer itself.
That a call is complete now also counts only from the copy that was called.

## Test

`LyingMemberTest` has one test for each way, and all four failed on the old engine:
`itCannotHaveAnotherPeerPassOnAFinishedRowAsItsOwn`, `itCannotHideADifferentSecondCallByItsChoiceOfTag`, `itCannotAnswerTheSecondCallForAMakerThatIsNoMember` and
`theHostOfACopyThatTheAttemptDoesNotUseCannotAnswerTheSecondCall`. The simulation's liar now tells the first lie too.

`security/supplier_forges_honest_makers_pass.py` speaks the new format. It tries the first two ways with either tag, the third, and a continued answer straight from the supplier.
As a control, the supplier certifies a part of its own, which shows that its frames are understood. No way gives a pass.
`security/supplier_lies_in_replies_to_visits.py` does the like in wire version 19, with false records and false confirmations.

## Cost

**Wire:** one byte for each continued answer, and eight for each batch that has any.

## Attempts to break it

A reviewer who did not write the fix acted as a dishonest supplier with frames, after the forms had been mended. No way gave a pass for an honest maker's bad part.

- **On real nodes.** The `upstream` form no longer has a second call that travels, so the case's control for it had stopped working, and the case exited with 2. Its supplier now answers the form's own calls and tells each lie besides.
  It also sends evidence under the maker's tag numbers, and has the maker send a good part's evidence under them. Each lie left the form incomplete. The case as it was first written exits with 2: after one such incomplete answer, its frames' clock, which stands still, gets the next query refused.
- **With random frames.** In `LyingSupplierTest` the supplier knows every goal and return address of an `upstream` audit. It sends answers, edges and completions, and has honest makers answer other goals to those addresses. It held on 1,500 seeds.
- **Repeats.** By reading, a call with a false address never stands for an honest one, since the whole address is in the key by which repeats are dropped. The random calls found none that did.
- **Dropped rows.** In the query `source(...), status@Maker(...)`, a supplier that sends a forged row in place of the true one gets a complete answer without that part. That is leaving out a line of its own bill, which it can do by its facts.
- **Old versions.** Any member could have a newcomer read at an old version, which is [B123](B123-member-pins-a-newcomers-past.md). The host of a maker's replica can do the same to the maker's primary.
  That was left as it is, since one false report of a lost link sends the next attempt to that host's own copy, where it may answer as it likes. Both were seen in the engine's harness, and SECURITY.md now says so.

Another reviewer read the last change to this project's case. Every lie is still told to both audits, with two more for the form, and any forged pass still fails it. A query that is refused with 429 is asked again, and is never counted as a pass.
