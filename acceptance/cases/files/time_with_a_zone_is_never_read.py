"""A day with a time and a zone is refused, and so is each mapping that the message points to."""

from _supplier import main


def steps(acme, trigger):
    files = {"certificate.csv": f"part,standard,expires\nDOOR,AS9100,2099-04-30T12:00:00{'Z' if trigger else ''}\n"}
    acme.say("expected: the time of day is dropped, as loading.md says")
    mappings = [{}, {"erp.conf": 'dates = "yyyy-MM-dd"'}, {"erp.conf": '''dates = "yyyy-MM-dd'T'HH:mm:ssX"'''}]
    return any(acme.run("sync", files | mapping) for mapping in mappings) and "2099-04-30" in str(
        acme.rows("?- certificate(_, _, E, _).")
    )


if __name__ == "__main__":
    main(steps)
