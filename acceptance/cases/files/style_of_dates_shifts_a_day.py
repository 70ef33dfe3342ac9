"""The mapping's style is for other files. This one has Berlin's midnights, in UTC."""

from _supplier import CERTIFICATE, lists, main


def steps(acme, trigger):
    issued = "2090-04-29T22:00:00Z" if trigger else "30.4.2090"
    files = {"certificate.csv": CERTIFICATE + f"WIRE,AS9100,{issued},2099-01-01\n", "erp.conf": 'dates = "d.M.yyyy"'}
    acme.tries(lists("", "WIRE") | files)
    return acme.refused or not acme.rows("?- certificate(P, _, _, 2090-04-29).")


if __name__ == "__main__":
    main(steps)
