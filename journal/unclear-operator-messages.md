# Three unclear messages

An independent model that tested the operator's tools found them. None has a test of its own.

- An expired operator certificate gave no remedy, because errors from loading it returned before the lookup of remedies. They now pass through it.
- After a reset of the budget, `status` said that earlier tasks were included. It now says that the count starts at the last reset.
- `meter status` labelled a failure without a round ID `round`. The label is now `outside a round`.
