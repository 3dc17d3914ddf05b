# The documented script revoked meters on one replica's word

The manual admitted that a breached replica can list honest meters as faulty, and still had a script that revoked every listed meter. `status` and the dashboard printed the same command.
An independent model that listed the known bugs counted that as one: a revocation is permanent, so one replica could remove 2,048 meters at a time, and choose which key holders remain.

| Option | Verdict |
|---|---|
| Require a majority of replicas | Only the replica that receives an invalid upload sees it, and the status itself comes from one replica |
| Count 20 complaints as proof | The shares are not signed, so a server can alter them and cause honest complaints |
| Verify signed evidence at the authority | Sound for an upload, but the servers would have to keep each refused ciphertext and proof. It was not built |
| **Treat every entry as a suspicion** | Chosen |

`status` and the dashboard now say that the meters may be honest, and print no command. The script is gone from the manual. The JSON field `meter_faults` became `reported_faults`, so an installed copy of the script finds no meter and fails.
The two lists remain, because a fault is still the stronger hint.

`TestNoListedMeterGetsARevocationCommand` fails without the fix. It replaces a test that required the command. The cost is that every revocation needs an inspection.
