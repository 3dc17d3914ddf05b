# The long scenarios at full size

## Question

Do `groups.toml`, `narrowband.toml` and `field.toml` keep their limits after the changes to the optimizer, the load profiles, the turns and the sealing rule?
Each needs 32 cores for up to an hour, so they run on one separate machine of that size.
