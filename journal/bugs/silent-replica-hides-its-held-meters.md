# A replica that died silently during a pause halted training

**Finder.** An independent tester who recorded the clients' history under silent faults.

**How it showed.** One machine of three lost power during a pause. After `resume`, three rounds missed their minimum roster, because a third of the meters still waited in polls that the dead replica had held.

**Cause.** A replica that does not answer counted as having no sleeping meters. The stored return time applied only after a restart.

**Fix.** It also applies while any replica does not answer. A round that has its minimum roster does not wait.

**Cost.** The round waits until those polls time out, which takes as long as the pause had lasted, and at most three hours. An interim response every 4 minutes would end them within the check-in window,
but at about 170 bytes each it would add an estimated 1.8 MB a month to an idle meter that is promised under 1 MB.

**Test.** `TestOpeningWaitsForTheSleepingMetersOfASilentReplica`.
