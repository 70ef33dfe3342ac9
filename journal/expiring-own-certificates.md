# Looking ahead under a member's own rules for certificates

## The problem

`expiring` asks a *dated* maker for every part's evidence on every day of the period. Any own rule that read `today`, or asked another peer, made its maker dated. The two commonest such rules are a concession that counts until it lapses, and a certifier.
With Keelworks' own practices, 30 days cost 35 times what they do under the standard rules, and real nodes ran out of memory ([B472](bugs/B472-expiring-outgrows-its-memory.md)).

## Options

| option | why not, or why |
|---|---|
| Send only the days that differ | Not built. The profile had 75% in the tables that work each day out, which would stay |
| Have the interpreter work out until when a result holds | It would cover every rule, and is the right design. It must also cross calls between peers, and was too large for the time left |
| **Recognise `Until >= today` on a certificate's own last day** | Taken. It drops a row only once the auditor would not count it |
| **Ask the certifier once whether its relation depends on the day** | Taken. Only a certifier that is asked about every part counts, or `expiring` would need a peer that the audit does not. It tells that relation's callers one bit about its rules |

## Each change's own gain

Twelve engines on one thread, 20 audits, 30 days, one run each on a busy machine. The rows' digest was equal in all three.

| | CPU ms an audit | MB allocated | tuples |
|---|---|---|---|
| before | 283 to 321 | 302 | 77,376 |
| steady certifiers | 54 to 56 | 45 | 19,378 |
| and lapsing certificates | 20 | 5.7 | 6,430 |

A maker with a certifier still gives the sparse dossier, since which dossier it gives is fixed before any call.
