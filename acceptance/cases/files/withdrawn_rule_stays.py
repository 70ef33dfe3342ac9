"""A member turns its one own rule into a comment, and installs the file again."""

from _supplier import lists, main, sites


def steps(acme, trigger):
    def install(text):
        file = acme.nodes.folder / "ours.dl"
        file.write_text(acme.nodes.command("rules", "standard").stdout + text)
        done = acme.nodes.command("rules", "install", file, "--cluster", acme.nodes.folder, "--at", "acme")
        acme.say(done.stdout + done.stderr)
        return done.returncode == 0

    acme.given(lists("", "WIRE") | {"site_certificate.csv": sites("acme,ISO9001")})
    assert install('accepted("ISO9001").')
    acme.refused = not install('% accepted("ISO9001").\n' + ("" if trigger else "ours(1)."))
    return acme.does_not_pass("WIRE", "ISO9001 is no longer accepted")


if __name__ == "__main__":
    main(steps)
