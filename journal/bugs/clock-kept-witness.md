# A clock that was set back kept the witness beyond its hour

An independent model that read the meter's code suspected this. Each wait computed the witness's age anew from the wall clock, and took a negative age of up to
an hour for zero. A clock that was set back repeatedly therefore kept the witness for good.

The deadline is now fixed on the monotonic clock, once per process. A witness from the future is erased at start-up, so a gateway that boots with a clock that is
behind loses an upload that it had not proved. `TestClockThatIsSetBackDoesNotKeepTheWitness` shows both. A clock that every boot sets to the same time within the hour still starts the
rest of that hour again.
