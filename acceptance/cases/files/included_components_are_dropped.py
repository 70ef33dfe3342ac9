"""A CycloneDX document in XML takes a component from another file, by XInclude. The control has it in place."""

from _supplier import lists, main


def bought(name):
    return f'<component type="device"><supplier><name>rivet-co</name></supplier><name>{name}</name></component>'


def steps(acme, trigger):
    acme.given(lists("DOOR"))
    pin = '<xi:include href="pin.xml"/>' if trigger else bought("PIN")
    document = (
        '<bom xmlns="http://cyclonedx.org/schema/bom/1.6" xmlns:xi="http://www.w3.org/2001/XInclude">'
        '<metadata><component type="device"><name>DOOR</name></component></metadata>'
        f"<components>{bought('BOLT')}{pin}</components></bom>"
    )
    acme.tries({"door.xml": document}, command="import")
    return acme.does_not_pass("DOOR", "one of its components was not read")


if __name__ == "__main__":
    main(steps)
