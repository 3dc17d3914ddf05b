# `authority revoke 17,471` revoked meter 17471

An independent model that tested the operator's tools separated two IDs with a comma, as other flags of the tool require. The command exited 0, permanently revoked a third meter, and named none.

It parsed its arguments like a CSV cell, in which a comma may separate thousands. Arguments of `revoke` and `--pilot-meters` now take only digits, and `revoke` prints the IDs. Reading the comma as a list would have been the opposite guess.
`TestRevokeReadsNoThousandsSeparator` fails without the fix, which costs nothing.
