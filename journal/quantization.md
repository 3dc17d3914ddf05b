# Rotating and rounding updates, 8-bit models, and the cost of training

## Problem

Every bit of an update's coordinates is paid eight times in the upload, and the modulus must hold the largest coordinate times
the roster. A gradient has a few large coordinates and thousands of tiny ones. Every meter also downloads all eight models, and
40,000 simulated meters must train within a 30 s round.

## Design

An update of norm 1 is rotated by two passes of a signed permutation and Hadamard blocks, scaled to a norm of about 128, rounded
and clipped to 8. Its coordinates then have a deviation of 2, so the clip is at four deviations and rounding adds 2% to the squared
norm. The scale leaves room for that; one branch-free pass enforces the norm on the integers. The permutation is needed because the
two blocks of 2,048 overlap in only 31 of 4,065 values. Models use 8 bits per weight and one step byte per 32 weights: 33.5 KB in
place of 130 KB. Every byte string decodes to finite weights.

## Cost in accuracy

Mean absolute error in kWh on the tuning fleet at epsilon 4, with three seeds for the initial weights and the noise:

| Variant | Runs | Mean |
|---|---|---|
| Product | 0.2705, 0.2701, 0.2708 | 0.2705 |
| Norm 4,096, no coordinate bound | 0.2702, 0.2705, 0.2708 | 0.2705 |
| 32-bit models | 0.2702, 0.2700, 0.2709 | 0.2704 |
| Norm 128 and bound 8, without rotation | 0.2706, 0.2710, 0.2706 | 0.2707 |

Neither coarse updates nor 8-bit models cost anything measurable: the privacy noise is far larger. I expected the variant without
rotation to fail, since it clips the large coordinates and rounds the small ones to zero. It loses 0.1%, within the spread of the
seeds (0.3% in pinball loss). So the rotation is not what makes the small bound work for this model. It stays because it makes the
rounding error independent of the model and keeps the loss metric, one large coordinate, from being clipped.

## Cost in time

Matrices have one column per hour: 24 floats, three AVX2 registers. One product kernel then serves both layers, their gradients and
every linear statistic of the 28-day window, for any number of hidden units. Medians and quantiles come from a sorting network over
the same rows, whose time does not depend on the readings.

| One meter, 8 models, 32 days | Time (three runs, loaded machine) |
|---|---|
| Standard home | 0.60 to 0.64 ms |
| No readings | 0.53 to 0.68 ms |
| 40% gaps and outliers | 0.59 to 0.71 ms |
| Portable Go (one run) | 9.5 ms |
| Quantization | 0.12 to 0.13 ms |

The 8.4 million multiply-adds need about 0.15 ms at 16 per cycle. The rest is features, copies and short kernel calls. The target
was 1.5 ms, so I stopped here. The steps are the same for every home, but this is not constant time in the cryptographic sense:
filling missing days branches on their presence.

`evaluate` spent 43 s of system time on London in garbage collection, with a small heap and 50 KB allocated per meter. An unused
128 MB allocation cut that to 7 s.

## Determinism

Replicas on different architectures must publish the same models. The optimizer therefore avoids the assembly kernels and every
transcendental function, and converts each product explicitly so that the compiler cannot fuse it. A pinned digest passes on amd64
(with and without FMA) and 386. The arm64 build was not run; its assembly listing has no fused instruction in these packages.
