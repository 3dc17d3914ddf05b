# Steady churn held check-in open for its whole window

**Finder.** An independent model that tested the closing rules. With 600 meters, 2% dropouts and one meter replaced every 5 s, check-in lasted 240 s
instead of 2 s.

**Cause.** The [straggler period](phases-closed-on-online-meters.md) made the stall period 12 s instead of 1 s, but permitted the same 0.3% of arrivals
in it. Meters that had just come online exceeded that rate for good.

**Fix.** A timeout of 24 s starts when check-in waits for nothing but the straggler period. Server faults and deferrals restart it. Upload needs none,
because its roster is fixed. Scaling the permitted arrivals with the period was not chosen: the permitted rate falls with the age, so faster churn
would still have reached the window.

**Cost.** Under churn, check-in lasts 24 s longer than without a straggler period. Meters that arrive later miss the round, without a charge.

**Test.** `TestChurnDoesNotHoldCheckInOpen`.
