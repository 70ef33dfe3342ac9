# A class for each kind of form

`Form` chose its behaviour from the flags of a saved query in seven methods, and `QueryRoutes` asked it whether it was a portfolio. Each new form would have edited all of those.

`Form` is now an interface with three things to implement: the engine's query, the summary, and, if one query is not enough, `answer`. `SavedQuery` has the parameters and the template, and `FormRequest` is what a form may use of its request.

`FormKinds` still reads the flags, in one place, so operators' files work unchanged. A field `kind` would be plainer, but every such file would need an edit. A `ServiceLoader` would spare a new form its one line there, and hide the order in which the flags are tried.

The first new kind was `NAME.findings`, for the console's tree. It took one class and that one line.

## Rules older than 0.3.0

A form that works out its own rows refuses them at the asked peer. It still answers for a past version, or no record made under those rules could be verified.
The branches for units could not simply go. They run at each supplier, whose rules the asker does not choose, and without them a total would lose its unit unnoticed. They became one test: a rule is derived if the supplier has its table.
