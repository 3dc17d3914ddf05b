# One deadline for turns

## Problem

A round with turns must end within ten minutes, and a charged meter should get its receipt. [The former rule](bugs/turns-had-no-deadline.md) met neither.

## Decision

The coordinator waits for charged turns until 30 s before the round's limit, and then seals. The time between the window's end and that deadline is the reserve for a link that slows down.

The deadline ignores only the receipts of turns. If it applied to all meters, one stolen key that claims a turn could cut off thousands that queue at a saturated server. A turn's upload raises the receipts and lowers the
pending turns, so their sum counts the other meters' uploads, and no message changes.
