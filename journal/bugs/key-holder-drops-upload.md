# Key holders did not resend their uploads after a long shard outage

**Finder.** An independent model that tested the core. After a shard outage of 690 s during the uploads, 100 of 400 charged meters got no
receipt, although they were online and uploads stayed open. They were exactly the key holders.

**Cause.** A request fails with `ErrUnreachable` after ten minutes, and the next call of `Participate` repeats it. A key holder's call returns only
when its role ends, which is after the seal. A failed check-in was held back in the same way.

**Fix.** A key holder repeats its pending upload for as long as its role runs, without interrupting that role. A check-in that fails with
`ErrUnreachable` returns before the role starts. Range verification is not affected, because a verifier is never a key holder in the same round.
The cost is that key holders keep retrying during an outage, as other meters do.

An outage [before the upload](long-outage-before-upload.md) and a [storage error](key-holder-upload-after-storage-error.md) needed fixes of their own.

**Test.** `TestKeyHolderUploadsAfterALongShardOutage`.
