# Review of the protocol as built

This is a language model's review of the source code. The reviewer wrote none of that code, but it is
not a human or an outside audit, and nothing here is a proof. The probabilities are back-of-envelope
estimates. A deployment should have the construction audited.

## Problem

The round protocol existed only on paper, and the implementation departs from the paper design: range
verifiers replace the key holders' own check of the records, and the header parameters depend on the
policy's maximum roster. The wire format was about to be fixed.

## Threat model

Breached servers read all state and traffic and send any message. Up to the policy's stolen-key bound
of meters collude with them, among them at most 19 key holders.

## Findings

The findings and their resolution follow once they are fixed.
