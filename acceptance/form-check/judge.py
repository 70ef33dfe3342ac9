"""Compares one answer with the model's."""

from collections.abc import Iterable
from typing import Any

from model import CERTIFIER, Member, Model, Part, Row, closure
from past import key

Json = dict[str, Any]


def difference(what: str, got: Iterable[Any], wanted: Iterable[Any]) -> list[str]:
    got, wanted = set(got), set(wanted)
    return [
        f"{what} {label} {sorted(rows)[:4]} ({len(rows)})"
        for label, rows in [("LACKS", wanted - got), ("has too many:", got - wanted)]
        if rows
    ]


def subjects(model: Model, request: Json) -> set[str]:
    return {request["parameters"]["part"]} if "part" in request["parameters"] else model.products()


def starts(model: Model, request: Json) -> set[tuple[str, str, str]]:
    if "part" not in request["parameters"]:
        return model.starts()
    start = (request["parameters"]["part"], key(request["parameters"]["lot"]))
    return {each for each in model.starts() if each[:2] == start} or {(*start, "")}


def needed(model: Model, request: Json) -> set[str]:
    """The peers without which the answer can't be complete."""
    if request["form"] in ("recalls", "screen"):
        lots = (
            starts(model, request)
            if request["form"] == "recalls"
            else {(each, "*", "") for each in subjects(model, request)}
        )
        return {model.asker} | {lot.holder for start in lots for lot in model.contained(*start[:2])}
    return {model.asker} | {
        member for _, member in closure([(each, model.asker) for each in subjects(model, request)], model.inside)
    }


def faults(model: Model, request: Json, answer: Json) -> list[str]:
    rows = [dict(zip(answer["columns"], row, strict=True)) for row in answer["rows"]]
    peers = needed(model, request)
    missing = {each for each in peers if not model.readable(each)}
    found = difference("missing", (each["peer"] for each in answer["missing"]), missing)
    found += difference("versions", set(answer["versions"]) - missing - {CERTIFIER}, peers - missing)
    if (answer["status"] == "complete") == bool(missing):
        found.append(f"the status is {answer['status']}")
    if not missing and any(row.get("Settled") == "no" for row in rows):
        found.append("a row of a complete answer is not settled")
    if len(set(map(str, rows))) < len(rows):
        found.append("a row is repeated")
    if (answer["findings"] == 0) == any(row["Result"] not in ("pass", "accepted") for row in rows):
        found.append(f"findings is {answer['findings']}")
    return found + FORMS[request["form"]](model, request, rows, answer)


def faults_without_certifier(model: Model, request: Json, answer: Json) -> list[str]:
    """An answer that does not name a silent certifier, and any row that passes, must hold whatever that might have said."""
    named = {each["peer"] for each in answer["missing"]}
    parts = {(name, row[0]) for name in model.members for row in model.rows(name, "part")}
    hostile = Member({"banned": frozenset(parts)})
    worlds = [model, Model({**model.members, CERTIFIER: hostile}, model.asker, model.today, model.unread)]
    if CERTIFIER not in named:
        return [fault for world in worlds for fault in faults(world, request, answer)]
    peers = needed(model, request)
    found = ["it is complete"] * (answer["status"] == "complete")
    found += [f"it names {each}" for each in named - {CERTIFIER} if each not in peers or model.readable(each)]
    if not any(model.readable(each) and model.members[each].habits & {"certifier", "bans"} for each in peers):
        found.append("it names a certifier that nobody asks")
    for row in (dict(zip(answer["columns"], row, strict=True)) for row in answer["rows"]):
        for world in worlds:
            if request["form"] == "upstream" and row["Result"] != "finding":
                truth = world.upstream(request["parameters"]["part"]).get((row["Part"], row["Maker"]), "finding")
                found += [f"{row} may be {truth}"] * (
                    truth == "finding" and (row["Result"] == "pass" or row["Settled"] == "yes")
                )
            elif request["form"] == "products" and row["Result"] == "pass":
                found += [f"{row} may fail"] * ("finding" in world.upstream(row["Product"]).values())
    return found


def differences(answer: Json, fresh: Json) -> list[str]:
    """Kept tables change no row, version or verdict."""
    found = difference("beside a fresh one, the rows", map(str, answer["rows"]), map(str, fresh["rows"]))
    found += difference(
        "beside a fresh one, missing",
        *([(each["peer"], each["reason"]) for each in one["missing"]] for one in (answer, fresh)),
    )
    found += [
        f"a fresh one's {name} is {fresh.get(name)}, not {answer.get(name)}"
        for name in ("versions", "epochs", "findings", "accepted", "values")
        if answer.get(name) != fresh.get(name)
    ]
    return found + ["a fresh one used kept tables"] * bool(fresh["stats"].get("confirmed"))


def unsettled(model: Model, rows: list[Json]) -> dict[Part, str]:
    """An incomplete audit may doubt a part, and its waiver, until it has seen something raw inside it."""
    doubted = {
        (row["Part"], row["Maker"]): row["Result"] for row in rows if row["Result"] != "pass" and row["Settled"] == "no"
    }
    return {part: result for part, result in doubted.items() if model.readable(part[1]) and model.in_doubt(part)}


def upstream(model: Model, request: Json, rows: list[Json], answer: Json) -> list[str]:
    wanted = model.upstream(request["parameters"]["part"])
    wanted |= unsettled(model, rows)
    found = difference("rows", (((row["Part"], row["Maker"]), row["Result"]) for row in rows), wanted.items())
    return found + difference(
        "counts", [(len(rows), answer["findings"])], [(len(wanted), list(wanted.values()).count("finding"))]
    )


def portfolio(model: Model, _request: Json, rows: list[Json], _answer: Json) -> list[str]:
    """A part from several non-members has a row for each, of which the worst counts."""
    got: dict[Row, str] = {}
    for row in sorted(rows, key=lambda row: row["Result"]):
        got |= {(product, row["Part"], row["Maker"]): row["Result"] for product in row["Products"].split(", ")}
    wanted = {
        (product, *part): result
        for product in model.products()
        for part, result in model.upstream(product).items()
        if result != "pass"
    }
    doubted = unsettled(model, rows)
    return difference(
        "rows", got.items(), (wanted | {each: result for each, result in got.items() if each[1:] in doubted}).items()
    )


def products(model: Model, _request: Json, rows: list[Json], _answer: Json) -> list[str]:
    found = difference("products", (row["Product"] for row in rows), model.products())
    for row in rows:
        audit = model.upstream(row["Product"])
        waits = {member for _, member in audit if not model.readable(member)}
        most = sum(result == "finding" and member not in model.unread for (_, member), result in audit.items())
        named = set(filter(None, row["WaitingFor"].split(", ")))
        asks_certifier = any(
            model.readable(member) and model.members[member].habits & {"certifier", "bans"} for _, member in audit
        )
        if named != waits and not (asks_certifier and named > waits):
            found.append(f"{row} should wait for {waits}")
        elif (row["Result"], row["Findings"]) != ("fail" if most else "unknown" if waits else "pass", most):
            found.append(f"{row} should have {most} findings")
    return found


def recalls(model: Model, request: Json, rows: list[Json], _answer: Json) -> list[str]:
    def seen(row: Json) -> Row:
        notice = ("", "", "") if row["Status"] == "unknown" else (key(row["PartLot"]), row["Notice"], row["Issuer"])
        return (row["Product"], key(row["Lot"]), row["Customer"], row["Part"], row["Maker"], *notice, row["Status"])

    return difference("rows", map(seen, rows), model.recalls(starts(model, request)))


def screen(model: Model, request: Json, rows: list[Json], answer: Json) -> list[str]:
    wanted, values = model.screen(request["parameters"]["topic"], subjects(model, request))
    got = {
        (product, row["Part"], row["Maker"], key(row["Value"]), row["List"], row["Status"])
        for row in rows
        for product in row["Products"].split(", ")
    }
    return difference("rows", got, wanted) + difference(
        "values", ((key(value), count) for value, count in answer["values"].items()), values.items()
    )


FORMS = {"upstream": upstream, "portfolio": portfolio, "products": products, "recalls": recalls, "screen": screen}
