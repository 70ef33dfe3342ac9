"""A valid SPDX link that starts in another document gets the whole file refused as invalid, whatever the options."""

from _supplier import main, package, spdx


def steps(acme, trigger):
    other = [
        {
            "externalDocumentId": "DocumentRef-tools",
            "spdxDocument": "https://bills.example/2",
            "checksum": {"algorithm": "SHA1", "checksumValue": "a" * 40},
        }
    ]
    links = ["DOOR CONTAINS LATCH"] + ["DocumentRef-tools:SPDXRef-compiler BUILD_TOOL_OF DOOR"] * trigger
    acme.say("expected: it is imported, since a build tool is no part")
    return acme.run(
        "import",
        {"door.json": spdx([package("DOOR"), package("LATCH", "Rivet Co")], *links, externalDocumentRefs=other)},
    ) and acme.rows("?- bom(A, P, _, _).") == [("DOOR", "LATCH")]


if __name__ == "__main__":
    main(steps)
