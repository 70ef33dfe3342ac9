"""Once acme has used up its guesses at mill, its audit is still complete, but `why` gives 403 for the rows of mill's parts.

All have the standard rules. In the control, nobody has guessed.
"""

from _audits import CONTROL, conclude, form, why
from _guessing import chain, use_up_the_budget


def case():
    with chain(forge_narrows=False) as cluster:
        if not CONTROL:
            use_up_the_budget(cluster)
        answer = form(cluster, "acme", "upstream", part="WING")
        if answer["status"] != "complete":
            raise RuntimeError("the audit is incomplete")
        replies = [
            (row, *why(cluster, "acme", {"form": "upstream", "parameters": {"part": "WING"}}, row))
            for row in answer["cells"]
        ]
        return [f"why gives {status} for {row[:2]}: {reply}" for row, status, reply in replies if status != 200]


conclude(case)
