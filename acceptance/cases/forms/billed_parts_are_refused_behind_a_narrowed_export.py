"""Once acme has used up its guesses at mill, its audits are denied there too, although bills lead to those parts.

The trigger is that the tier in between, forge, exports `source` and `component` only to acme, as the manual advises.
"""

from _audits import CONTROL, conclude, form
from _guessing import chain, use_up_the_budget


def case():
    with chain(forge_narrows=not CONTROL) as cluster:
        forms = [("upstream", {"part": "WING"}), ("quantities", {"part": "WING"}), ("portfolio", {})]
        if any(form(cluster, "acme", name, **parameters)["status"] != "complete" for name, parameters in forms):
            raise RuntimeError("a form is incomplete before any guess")
        use_up_the_budget(cluster)
        answers = {name: form(cluster, "acme", name, **parameters) for name, parameters in forms}
        return [
            f"{name} is incomplete: {answer['missing']}"
            for name, answer in answers.items()
            if answer["status"] != "complete"
        ]


conclude(case)
