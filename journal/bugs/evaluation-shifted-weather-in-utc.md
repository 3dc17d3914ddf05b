# `evaluate` shifted weather in UTC by an hour

**Finder.** An independent model that tested the clients suspected it from the code.

**How it showed.** Six generated solar homes had Berlin's offsets across the end of summer time, and their weather was in UTC. The shared model's error was 0.3119 without
`--time-zone` and 0.3063 with it, and nothing warned of the difference.

**Cause.** Without a zone, all weather was converted with the first home's last offset, while each reading kept its own.

**Fix.** That offset applies only if all readings have it. Otherwise the command refuses the weather and asks for `--time-zone`, as `operator weather` does.

**Test.** `TestWeatherInUTCNeedsOneOffsetOrATimeZone` got no error without the fix.

**Cost.** Such a pilot needs one more flag.
