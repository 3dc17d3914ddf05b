# A meter that could not start never erased its secrets

An independent model that read the meter's code suspected this. The expiry of a key share and of a witness ran only in a meter that had started. One that a missing
trust file or a damaged state file stopped at every start kept both for good.

A failed start now erases what has expired, at no cost to a meter that starts. `TestMeterThatCannotStartErasesExpiredSecrets` shows it.
