"""A register's column was once pasted into `ignore`, and is later used to filter. Control: nothing is revoked."""

from _supplier import BOM, Member, lists, main


def steps(acme: Member, trigger: bool) -> bool:
    acme.tries(
        lists("DOOR")
        | {
            "bom.csv": BOM + "DOOR,BOLT,rivet-co,1\n",
            "certificate.csv": f"part,standard,expires,Revoked on\nDOOR,AS9100,2099-12-31,{'2026-01-01' if trigger else ''}\n",
            "erp.conf": 'certificate { only."Revoked on" = "", ignore = ["Revoked on"] }',
        }
    )
    return acme.does_not_pass("DOOR", "its certificate is revoked") == trigger


if __name__ == "__main__":
    main(steps)
