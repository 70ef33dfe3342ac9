"""A mapping file gives one key twice, and the first is dropped without a word. The control lists both values in one."""

from _supplier import main


def steps(acme, trigger):
    skips = (
        "skip { Status = Withdrawn }\n  skip { Status = Suspended }"
        if trigger
        else "skip { Status = [Withdrawn, Suspended] }"
    )
    acme.tries(
        {
            "part.csv": "id\nLEAF\n",
            "raw.csv": "part\nLEAF\n",
            "certificate.csv": "part,standard,expires,Status\nLEAF,AS9100,2099-12-31,Withdrawn\n",
            "erp.conf": f"certificate {{\n  {skips}\n}}\n",
        }
    )
    return acme.does_not_pass("LEAF", "the mapping file skips its only certificate, which is withdrawn")


if __name__ == "__main__":
    main(steps)
