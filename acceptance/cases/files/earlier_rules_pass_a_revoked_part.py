"""A supplier with the standard rules of 0.3.0 revokes PIN's certificate, and also has a site certificate to another standard.

The buyer's DOOR has PIN, so no form may pass it. Before the revocation it must pass, so a fix may not just fail all
parts of such a supplier.
"""

from _earlier_rules import form, main, passes, site


def steps(nodes):
    nodes.write(
        "rivet-co",
        add={
            "part": [["PIN"]],
            "raw": [["PIN"]],
            "standard": [["ISO 9001"]],
            "certificate": [["PIN", "AS9100", "2099-12-31", "2020-01-01"]],
            "site_certificate": [site("rivet-co", "ISO 9001")],
        },
    )
    nodes.write(
        "acme",
        add={
            "part": [["DOOR"]],
            "standard": [["ISO 9001"]],
            "bom": [["DOOR", "PIN", "rivet-co", 1]],
            "site_certificate": [site("acme", "AS9100")],
        },
    )
    if not passes(form(nodes, "upstream", "DOOR")):
        return "a sound product fails"
    nodes.write("rivet-co", add={"revoked": [["PIN", "AS9100", "2024-06-01"]]})
    print("PIN is now revoked")
    answers = {
        name: form(nodes, name, part) for name, part in [("upstream", "DOOR"), ("portfolio", None), ("products", None)]
    }
    return ", ".join(f"{name} passes DOOR" for name, answer in answers.items() if passes(answer))


if __name__ == "__main__":
    main(steps)
