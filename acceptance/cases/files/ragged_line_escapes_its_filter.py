"""With `ragged = true`, a bare comma moves a line's status to another column. The control quotes that field."""

from _supplier import main


def steps(acme, trigger):
    issuer = "Skycert, Inc." if trigger else '"Skycert, Inc."'
    acme.tries(
        {
            "part.csv": "id\nLEAF\n",
            "raw.csv": "part\nLEAF\n",
            "certificate.csv": f"part,standard,expires,Issuer,Status\nLEAF,AS9100,2099-12-31,{issuer},Withdrawn\n",
            "erp.conf": "ragged = true\ncertificate { skip { Status = Withdrawn }, ignore = [Issuer] }\n",
        }
    )
    return acme.does_not_pass("LEAF", "its only certificate is withdrawn")


if __name__ == "__main__":
    main(steps)
