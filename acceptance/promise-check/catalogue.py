"""A small supply graph among the depots, with quantities and certificates that soon run out, and what the forms `quantities` and
`expiring` must say of it. The oracle follows the forms' meaning, and reads none of their queries."""

import datetime
import json
from decimal import ROUND_HALF_EVEN, Context, Decimal
from fractions import Fraction
from functools import cache

import world

PARTS = ["q0", "q1", "q2"]
PRODUCT = PARTS[0]  # which always has a bill, except at the last depot
QUANTITIES = [1, 1, 2, 20, 0.5, 0.000001, 0.0000004]
LARGEST = 10 ** 18  # from which a total may be out of range


def day(offset):
    return str(datetime.date.fromisoformat(world.TODAY) + datetime.timedelta(offset))


def facts(rng, depot):
    """A new state of one depot. Each buys only from later depots, so there is no loop."""
    later, made = world.DEPOTS[world.DEPOTS.index(depot) + 1:], set()
    for part in PARTS:
        made.add(("part", part))
        if later and (part == PRODUCT or rng.random() < 0.7):
            for supplier, bought in {(rng.choice(later[:3]), rng.choice(PARTS)) for _ in range(2)}:
                made.add(("bom", part, bought, supplier, 10 ** 12 if supplier == world.DEPOTS[-1] and rng.random() < 0.5 else rng.choice(QUANTITIES)))
        elif rng.random() < 0.85:
            made.add(("raw", part))
        for standard in world.STANDARDS:
            if rng.random() < 0.85:
                made.add(("certificate", part, standard, day(rng.choice([rng.randrange(-20, 120), 2000]))))
    return made


def request(spec, deadline):
    parameters = {name: spec[name] for name in ("part", "days") if name in spec}
    return {"form": spec["kind"], "parameters": parameters, "deadline_ms": round(deadline * 1000), "today": world.TODAY}


def records(body):
    """A stream's rows as dictionaries, with exact numbers, and its verdict or None."""
    lines = [json.loads(line, parse_float=Decimal) for line in body.split("\n")[:-1] if line.strip()]
    columns = next((line["columns"] for line in lines if "columns" in line), [])
    return [dict(zip(columns, row)) for line in lines for row in line.get("rows", [])], next((line for line in lines if "status" in line), None)


def is_number(value):
    return isinstance(value, (int, Decimal))


def faults(spec, rows, verdict, view, counts):
    """Yields (promise, how) for each thing that is wrong with an answer."""
    if not verdict or verdict["status"] != "complete":
        if spec["kind"] == "quantities" and any(is_number(row["Quantity"]) for row in rows):
            yield "P75 incomplete_total", f"an answer that is not complete has totals: {rows[:3]}"
        return
    product = spec["part"], spec["peer"]
    reached = world.upstream(spec, view) | {product}
    if lacking := {maker for _, maker in reached} - verdict["versions"].keys():
        yield "P13 versions", f"`versions` lacks {sorted(lacking)}"
    unknown = {(part, maker) for part, maker in reached if not {("bill", part), ("raw", part)} & view(maker).facts}
    yield from (expiring if spec["kind"] == "expiring" else quantities)(spec, rows, view, reached, unknown, counts)


def expiring(spec, rows, view, reached, unknown, counts):
    """It lists each part that `upstream` fails now, or will fail within the days. No certificate here starts in the future."""
    def last_day(part, maker, judge):
        return max((expires for standard, expires in view(maker).holding.get(part, ()) if ("accepted", standard) in view(judge).facts), default="")

    listed, limit = {(row["Part"], row["Maker"]) for row in rows}, day(spec["days"])
    if strangers := listed - reached:
        yield "P74 false_row", f"{sorted(strangers)[:3]} are not in the product"
    for part, maker in sorted(reached):
        at_maker, at_origin = last_day(part, maker, maker), last_day(part, maker, spec["peer"])
        last = "" if (part, maker) in unknown else min(at_maker, at_origin)
        counts["maker_lapses"] += world.TODAY <= last < limit < at_origin
        if last < limit and (part, maker) not in listed:
            yield "P74 expiring_misses", f"{part} of {maker} passes only until {last or 'before today'}, and is not listed"
        if last > limit and (part, maker) in listed:
            yield "P74 expiring_false_row", f"{part} of {maker} passes until {last}, and is listed"


def quantities(spec, rows, view, reached, unknown, counts):
    """Each total is the exact one, rounded once. A part that has no bill and is not raw must not look like raw material."""
    lines = [((part, maker), (fact[2], fact[3]), Fraction(str(fact[4])))
             for part, maker in reached for fact in view(maker).facts if fact[:2] == ("bom", part)]
    product = spec["part"], spec["peer"]

    @cache
    def total(item):
        return 1 if item == product else sum(total(assembly) * quantity for assembly, bought, quantity in lines if bought == item)

    found = {(row["Part"], row["Maker"]): row for row in rows}
    counts["bill_missing"] += bool(unknown)
    if len(found) != len(rows) or found.keys() - {product} != reached - {product}:
        yield "P75 parts", f"it differs in {sorted((found.keys() ^ reached) - {product})[:3]}, or repeats a part"
    wide = Context(prec=200, rounding=ROUND_HALF_EVEN)
    for item, row in found.items():
        exact = wide.quantize(wide.divide(total(item).numerator, total(item).denominator), Decimal("1e-18"))
        if row["Quantity"] != exact and (is_number(row["Quantity"]) or not unknown and exact < LARGEST):
            yield "P75 wrong_total", f"{item} has {row['Quantity']}, and not {exact:f}"
    remarks = [value for row in rows for column, value in row.items()
               if column not in ("Part", "Maker") and isinstance(value, str) and value not in ("", "bill", "raw")]
    if unknown and not remarks:
        yield "P75 bill_missing", f"{sorted(unknown)[:2]} has no bill and is not raw, and no row says so"
