# A new task opened a pilot to the whole fleet

An independent model that tested the upgrade followed its steps on a pilot of 600 among 1,000 meters, and meter 900 checked in.
`authority task` took a missing `--pilot-meters` for the whole fleet.

After a pilot's task it now needs `--pilot-meters` or `--all-meters`, and its refusal prints the ranges. Inheriting them would have silently
extended the pilot's short lease to the default. Test: `TestPilotEndsOnlyOnRequest`. A script that ends a pilot needs the new flag.
