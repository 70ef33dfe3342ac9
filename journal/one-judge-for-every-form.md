# One judge for the audit and the portfolio

## The problem

The portfolio judged each part once, and three patches made up for what a product's own audit sees otherwise: one in `ProductFindings`, one in `ProductResults`, and none for what the walk reaches. So the forms could disagree on whether a product passes (B3000 to B3004).

## What differs between products

A part's evidence is the same for all. Four things are not: which lines supply it, which waivers count, whether it is the product itself, and which of its lines the audit reaches. The first two were handled. The last two are now a `Viewpoint`, and `ProductReach` divides a part's products by viewpoint. An ordinary part has one.

## What a product's audit reaches

A member's own rules for `source` may add a part without its contents, or leave a line out.

| option | why not, or why |
|---|---|
| Every form walks on below an added part | It changes `upstream`, makes the walk depend on its own dossiers, and does nothing for a line that is left out. |
| Audit each such product by itself | One odd maker of a common part would cost one audit for each product. |
| Fetch all sources of every part whose maker has such rules | Exact, but the rows grow with all that is below each link, also for the usual pair of rules. |
| **The maker marks the rules that are not that pair** | Taken. Only then are all of a part's added sources sent, and they are not climbed through. |

The marks are rows of `form__added_source`, since a call to a new relation would fail at a node of 0.4.0.

## The test

`OwnAuditsTest` draws members with loops, spares, revocations, earlier rules and six kinds of rules for `source`, and copies waivers from the rows' own reasons. It holds `portfolio`, `products`, `upstream.findings`, both look-aheads and every row's grounds to each product's `upstream`.
Its first run found one more difference: a sparse dossier lacked `no_bill` beside `member_in_outside`, since its lines are never asked for.

## Cost

On two nodes of one core and 2 GiB each, on a busy machine, with 10,000 products, a million parts and 100,000 findings, one run each: a repeated portfolio took 6.5 s against 8.0 s with 0.4.0, and `products` 4.7 s against 6.0 s. That is within the machine's noise. No maker there had rules of its own for `source`.
