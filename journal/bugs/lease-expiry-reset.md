# A change of addresses reset the lease's expiry

An independent model noticed it while reading the code. `authority lease --add-address` cut a lease of 365 days to 30, and extended a pilot's short lease, which bounds how long its meters are exposed.

The default of `--days` applied whether or not the command was about the expiry. Without that flag, a change of addresses now keeps the expiry, and a plain `authority lease` never shortens it.
`TestLeaseKeepsExpiryThatCommandDoesNotName` fails without the fix. The cost is that a script which relied on one command for both changes needs `--days`. `TestAuthorityChangesLease` was such a script, and now extends the lease in a second command.
