"""A generator nests a module's main package in it, under the same name and version. No option imports that."""

from _supplier import component, cyclonedx, main


def steps(acme, trigger):
    inner = component("codec" if trigger else "codec/base", "Forge", version="1.4", **{"bom-ref": "package"})
    document = {"unit.json": cyclonedx("UNIT", [component("codec", "Forge", inner, version="1.4")], {"UNIT": "codec"})}
    acme.say("expected: it is imported, as it is or with options")
    choices = [(), ("--with-versions", "--with-groups", "--force")]
    return (
        any(acme.run("import", document, *options) for options in choices)
        and acme.rows('?- bom(_, P, "Forge", _).') != []
    )


if __name__ == "__main__":
    main(steps)
