# `meter init` made the forecast unreachable for other users

An independent model that tested the clients found this. `meter init --state parent/state` created `parent` with mode 0700, like the state directory, but only the latter is opened up for
the forecast. Parents that the command creates now get mode 0711. `TestOtherUsersCanEnterCreatedParents` shows it.
