# Visits at the origin

[One walk](one-walk.md) has the design, and [visits with no state](stateless-visits.md) the answering node's half.
