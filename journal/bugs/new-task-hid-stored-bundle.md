# A restart between a task and its bundle froze the forecast

An independent model that tested the clients found this. It stopped a meter that had saved a new task but not its bundle, and started it during an outage or a pilot that
excluded it. The forecast stayed five days old, because the new task had replaced the only copy of the recipe that decodes the stored models.

The meter now saves the old policy as `bundle-policy` before it replaces the task, which costs one write per task. Saving the task only with its bundle was rejected: a
server could then withhold the bundle to keep a revocation from becoming durable. `TestBundleStaysUsableWhenOnlyTheNextTaskArrives` shows it.
