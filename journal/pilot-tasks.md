# Keeping the fleet off a pilot's task

## The problem

[task-freshness.md](task-freshness.md) stops a meter from accepting a task that was replaced before its enrollment. It assumed
that the fleet is enrolled after the pilot. An audit enrolled 40,154 meters first, signed a pilot for rosters of 450 to 900, revoked
154 stolen keys and signed the production task, whose bound is 154. A server replayed the pilot's task on day 29 of its lease to a
meter at its first boot, seated a committee of the revoked keys and decrypted the single upload. The actual rho was 5.12, and the
charged one 0.0082. I reproduced that before the change.

The cause is that a task's stolen-key bound was chosen for its roster, while the task accepted the keys of the whole fleet.

## Options

| Option | Result |
|---|---|
| Short leases for pilots | Shortens the window, and leaves the attack. |
| Every task lists all its meters | A meter could check the rule itself. But IDs are arbitrary, so 300,000 of them can need 2.4 MB, and every new meter would wait for a task. |
| A pilot is a task whose largest roster is under a fixed number | A roster of 20,000 among 10,000,000 has the same flaw. |
| A task must tolerate 1% of its meters, the default bound of a fleet that is all online | Refuses the reference fleet: 40,000 online of 300,000 tolerate 332 keys, or 0.11%. |
| It must tolerate half the square root of its meters | Stricter on pilots, but a fleet of 30,000 with the reference fleet's online fraction would need 87 keys and could never run. Naming a part of it makes that worse. |
| **It must tolerate one stolen key per 1,000 meters that it admits** | Chosen. It holds at every scale, and applies to a pilot's named meters too. |

The capture bound alone separates the two examples by little. Fewer than 18 keys can capture nothing, so even a roster of 450 tolerates
19, which is 0.05% of 40,000. It also says nothing about a fleet in which only the pilot's meters are eligible, where stolen keys can still
fill the roster and withhold the noise. The second limit, 25 meters per meter of the smallest roster, covers both: a largest roster of
900 is a pilot among more than 22,500 meters, whatever its other values.

The figure of 1,000 is a judgment: it is the strictest round number that the reference fleet passes. It does not make a replaced task as strong
as its successor. A task for 5,000 of 40,000 meters is a normal one, like the reference fleet's, and tolerates far fewer keys than one for all 40,000.

## Where the rule lives

Only the authority knows the fleet, so only it can apply the limits: when it signs, and when an enrollment passes them. The ranges are in
the task and not in the policy, which stays a comparable value; the task's second signature covers them. One function, `CheckEnrollment`,
tells a meter whether to refuse a task and everyone else whether to count that meter. That also closed a second gap: servers and verifiers
used to count stolen keys that were enrolled after the fleet had outgrown the task.

A meter cannot tell whether a task of format 2 is a pilot's, so such a task permits no further round. Policy files of format 2 still load.
