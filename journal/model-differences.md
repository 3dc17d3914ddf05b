# Publishing the models as differences

## Problem

On a full LTE-M segment a round's time is its bytes. Every meter downloads all eight models, so that the download says nothing
about its group: 33.5 KB with [8 bits per weight](quantization.md). All models start as copies of one, so they have much in common.

## Design

Version 2 of the encoding holds the mean model with 8 bits per weight, and each model's difference from the decoded mean with 5 bits.
Each block of 32 differences takes the best of four steps by squared error: the one that covers the block, and the three below it.
The proposer encodes and the log entry carries the result, so replicas do not run the encoder when they replay a log.

| Eight default models | Version 1 | Version 2 |
|---|---|---|
| Encoding | 33,530 bytes | 25,529 bytes |
| Bytes per meter in the two rounds of `small.toml`, with this change alone | 255,803; 255,497 | 247,753; 247,150 |

The length does not depend on how similar the models are. While they are shared, one model would do; that saves another 21 KB in 30% of
the rounds, but links must be sized for the other rounds, and a benchmark's first round would look better than a real one. It was not built.

## Cost in accuracy

Mean absolute error in kWh on the synthetic fleet, at epsilon 4, after 240 rounds of 1,000 sampled homes, without encryption. "Rounded body"
adds the variance of an upload whose four low bits are dropped, because the two changes share a limit of 0.2%. The rows marked * are from a prototype of the encoder.

| Variant | Seeds 1 to 3 | Change of the mean |
|---|---|---|
| Version 1 | 0.2632, 0.2636, 0.2634 | |
| Rounded body * | 0.2633, 0.2637, 0.2631 | 0.0% |
| **Rounded body and version 2** | 0.2636, 0.2638, 0.2637 | +0.1% |
| The same with 4 bits, 4 KB less * | 0.2637, 0.2637, 0.2645 | +0.2% |
| The same with 3 bits, 8 KB less * | 0.2649, 0.2644 | +0.5% |

## When version 1 is kept

I expected trained models to stay close to their mean, and first limited a model's rounding error to 3% of its norm. They do not: the
error rises through the group phase to 3.0 to 3.2%, and models from unrelated trainings have only 3.7%. That limit would have brought
the longer encoding back for the last rounds. So most of the saving comes from the forecast's tolerance, and little from similarity.

The real danger is one model with much larger weights, which drags the mean away from all others. The table scores the final models of seed 1 in both encodings.

| Set | Largest error of a model | Version 1 | Version 2 |
|---|---|---|---|
| As trained | 3.1% | 0.26352 | 0.26359 |
| One slot is a copy of another, as after a revival | 3.1% | 0.26415 | 0.26428 |
| Four slots each from two trainings | 3.7% | 0.27077 | 0.27098 |
| One slot is untrained; the error is its own | 10% | 0.26411 | 0.26417 |
| One slot has added noise of deviation 1 | 4.0% | 0.26409 | 0.26426 |
| Deviation 2 | 6.8% | 0.26409 | 0.26499 |
| Deviation 4 | 13% | 0.26409 | 0.26667 |
| Deviation 10 | 31% | 0.26409 | 0.27258 |

The encoder therefore writes version 1 above 5%, and for one or two slots, where it is shorter. The choice depends only on the published
models, so it tells an observer nothing new. No set was trained on real homes.
