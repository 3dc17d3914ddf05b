# A key holder that refused the next task kept its secrets

An independent model that tested the clients found this. A ticket holder restarted across the end of its round, and the next task was a pilot without it. It erased an ended
round's secrets only after it had accepted the announced task, so its seed stayed until the share lifetime.

It now erases them at the refusal too, at no cost. `TestKeyHolderThatRefusesNextTaskErasesItsSecrets` shows it.
