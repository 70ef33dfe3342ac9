# B2201: a JWT passes with a short RSA key, or as an ID token

- Status: mended
- Promises: P82
- Tests: IdentityProviderTest

## How it showed

A review against RFC 7518 (3.3) and RFC 8725 (3.11) got in with a key of 1,024 bits, and with an ID token that had the right audience.

## Fix

Short keys are left out when a key is chosen, so one old key in a set does not lock out the others. An ID token is known by claims that only ID tokens have.

To demand `typ: at+jwt`, or a scope, would be exact, but many providers' access tokens have neither. A nonce alone is no proof either, since some providers copy it into the access token, beside a scope.
An ID token with none of those claims is the same as such an access token. Only the audience tells them apart, as the manual says.
