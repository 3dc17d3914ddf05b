# A remedy discarded a confirmed command

An independent model that tested earlier fixes found this. Following the reason for a replaced entry made a group serve the state of a copy.

## Cause

Two disputes shared one remedy, which emptied the majority.

## Fix

This dispute has its own remedy, which keeps the majority.

## Test and cost

`TestReplacedEntryIsDisputedOnlyIfAMajorityReceivedItInItsTerm`. The fix has no cost.
