# What a new task may do to the training

**Problem.** A task is signed for many reasons: new draws, a revocation, an upgrade, a restore, a new receipt key. The coordinator guessed from the difference between two policies
whether the operator wanted more training, and accepted recipes that did not fit the models. Tests of the unchanged programs showed three ways to restart complete training, one of which charged all 420 homes,
one task that could never be published, and one that erased the centroids.

## Complete training

| Option | Result |
|---|---|
| Extend the list of maintenance cases | The remedy for exhausted draws signs the same file as a request for more training, so no rule can tell them apart |
| Set the allowance to 0 when a schedule completes | Nothing is spent at once, but the task is at step 1, and the `resume` that ends every procedure trains the final models again |
| **Continue at the step, unless the task comes with `--train-further`** | Chosen. The decision no longer depends on when the task is published, or on the task in between |

Another recipe has its own schedule, so it cannot stay complete. Refusing it without the flag would also hold up its revocations. It is accepted and pauses training instead,
as does a backup with steps left. The pause is part of the commit and not of the publication, which would undo a `resume` that the operator gave in between.

## A recipe that does not fit

The commit refuses a recipe that would clamp a weight or discard trained centroids. The open round can change that answer before the publication, and 39375743 has queued such tasks without a check.

| At the publication | Result |
|---|---|
| Drop the task | Its revocations were confirmed, and rounds would continue without them |
| Wait for the operator | Revocations and rounds wait too |
| **Publish it, with clamped weights** | Chosen. The next step would clamp them anyway. The same check then clears the models' ancestors, so the last backup is not overwritten |

Keeping the centroids under a recipe without signatures was rejected as well: the slots' models drift away from them, and the optimizer would need a new format.
