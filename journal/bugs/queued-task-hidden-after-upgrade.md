# `status` hid the queued task during an upgrade

An independent model that tested the upgrade queued the new task while a shard was down. `status` omitted it and asked for another, because
the warning about an obsolete task replaced all others. Queued changes now come first. Test: `TestObsoleteTaskDoesNotHideQueuedChanges`.
