# B81: a node's name passes for another node's host name

- Status: mended
- Promises: P83
- Tests: HttpsTest

## How it showed

A node named `acme-db` passed for `https://acme-db`, and was sent an owner's token. The host's name must have no dot, and the node must divert the traffic. This breaks P83 of [the promises](../../acceptance/promises.md).

## Cause

Java falls back on the certificate's common name, which `JoinRequest` sets to the node's name.

## Fix

A node's certificate has no common name now. Those from 534a749 last for up to two years, so the client also refuses, for a host name, a certificate that lists no host name (`NamedHostsOnly`).

## Test

`HttpsTest.aNodesNameDoesNotPassForAHostsEvenInACertificateFromAnEarlierRelease` failed without the client's check. The case `security/node_name_passes_for_host_name` passes.

## Cost

None. A Java program that uses its own `HttpClient` is safe only once the earlier certificates have expired.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed, and asked for certificates under other spellings of a node's host: capitals, a final dot, a wildcard, a leading zero, three numbers, and IPv4 within IPv6. Each was refused.
An address written as one number was issued, since it counts as a host name. No client was tried against that certificate.
