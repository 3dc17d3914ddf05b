# The peers: threshold Paillier and Lattigo's BGV

## Problem

The lattice scheme was chosen on estimates and on a prototype. The claim that it beats the standard
choices needs working peers, tuned as their users would tune them, and measured in the same run. The
goals against the better peer were encryption 2x, addition 4x, and an upload that is 3x smaller than
Lattigo's and smaller than Paillier's.

## Method

`go run ./experiments/peers` takes about three minutes on eight cores, nearly all of it for Paillier;
`-paillier-bits 0` takes about 15 seconds.

- Each repeat generates new keys for 100 key holders with a threshold of 20, and removes 30 at random.
- All schemes encrypt the same 256 noised contributions of 8 x 4,096 values. They alternate in random
  order after every 16, because the speed of a core here varies by about 1.6x from second to second.
- Totals have room for 40,000 meters (magnitude 340,304, or 19.4 bits). All 32,768 are compared with
  the plaintext sum, and one difference ends the command with an error.
- A time is the mean per operation on one core. An upload is added from a buffer that is in cache.
  Only Paillier's key holders run concurrently.
- The header hash is computed inside `NewEphemeral`. It is timed again by itself and subtracted for
  the first line. The line with noise and hash involves no subtraction.
- Not included for any scheme: transport, encryption of key shares in transit, and upload signatures.

## Results

Commit 211e934, Go 1.26.8, a busy AMD EPYC (Zen 5) virtual machine. Medians and ranges of three repeats.

| | Lattice | Lattigo BGV | Paillier, 2048 bits |
| --- | --- | --- | --- |
| Encrypt and serialize (lattice: with noise), ms | 0.72 (0.64–0.79) | 2.73 (2.24–2.84) | 64 (59–67) |
| Header hash, ms | 0.68 (0.58–0.69) | | |
| Encrypt with noise and hash, ms | 1.40 (1.22–1.48) | | |
| Upload, KB | 142 | 393 | 160 |
| Decode and add, µs | 9.0 (8.0–9.1) | 87 (74–88) | 1,910 (1,690–1,960) |
| Server's header hash per 16 uploads, ms | 0.79 (0.69–0.86) | | |
| Decryption share, ms | 0.39 (0.32–0.42) | 1.37 (1.28–1.51) | 10,800 (9,800–11,000) |
| Combine decryption shares, ms | 6.1 (5.5–7.2) | 1.45 (1.05–1.65) | 5,700 (4,900–6,400) |
| One dealer, ms | 27 (26–28) | 33 (33–33) | 880 (830–1,580), trusted |
| Sent by one dealer, KB | 8,544 | 6,622 | 51 |
| Key holder: verify 20 deals, ms | 11.9 (11.7–11.9) | | |
| Key holder: verify 90 attestations, ms | 24 (17–26) | | |
| Key holder: verify the header sum, ms | 0.77 (0.66–1.15) | | |
| Key holder: gate, ms | 0.98 (0.83–1.14) | | |
| Range verifier, 8,000 meters, ms | 600 (490–640) | | |

| Goal | Needed | First lattice version (1923e35) | Vectorized (211e934) |
| --- | --- | --- | --- |
| Encryption with noise | 2x | 1.78 (1.63–1.83), missed | 3.62 (3.48–3.78), met |
| The same with the header hash | 2x | 1.22 (1.15–1.24), missed | 1.93 (1.84–1.95), **missed** |
| Decode and add | 4x | 1.49 (1.43–1.53), missed | 9.53 (9.18–9.83), met |
| Upload against BGV | 3x | 2.76, missed | 2.76, **missed** |
| Upload against Paillier | below | 1.13, met | 1.13, met |

One run of the first version with `-contributions 40000 -paillier-bits 0` gave exact totals for both
lattice schemes at full size. Paillier has no noise growth; its test reaches both ends of the range.

## How to read them

- **The speed goals are met by AVX-512 assembly**, which Lattigo does not have. Before the NTT and the
  addition were vectorized, both were missed. With AVX2 only, the header hash takes about 2 ms.
  Without vector code it takes 6 to 9 ms, so there a meter spends more time than it would with BGV.
- With the header hash of a batch of 16, the server spends 58 µs per upload, only 1.5x less than BGV.
  The peers have no such check, so a server could have their committee decrypt a single upload.
- The lattice scheme is worse than BGV at combining shares, because it cross-checks 70 of them where
  BGV trusts 20, and its deals are larger, because they also share the flooding noise.
- BGV must know its 20 responders in advance. If one fails midway, a retry can disclose the key.

## Tuning BGV

| Choice | Effect by itself |
| --- | --- |
| Values in coefficients, not evaluation slots | encryption 5.64 to 5.31 ms (with two values per coefficient) |
| Ciphertexts outside the NTT domain | 5.31 to 4.68 ms |
| Three values per coefficient in radix 680,609, not two in 22 bits each | four ciphertexts to three: 524 to 393 KB |
| Degree 4096 with 109 bits; 20 dealers, not 100; no metadata; buffers reused | not measured separately |

**The wrong guess.** The upload goal was set against 525 KB, from two values of 24 bits per
coefficient. Rotating the updates before rounding later shrank the totals to 19.4 bits, and that
helps the peer too: three values now fit Lattigo's one-word plaintext modulus, with the same flooding
ratio (2^26) as the lattice scheme. Against two values per coefficient the ratio would be 3.7, but
that would not be a fair peer. Meeting 3x needs an upload of 131 KB. Lattigo serializes 64 bits per
prime; a custom bit-packed encoding would reach 335 KB, a ratio of 2.4.

**A trap.** The first version flooded as widely as the modulus allowed, and decrypted garbage.
Lattigo's Gaussian sampler computes a negative sample as prime minus magnitude in an unsigned word,
which wraps around if the magnitude exceeds that prime. The flooding now stays below the smaller prime.

## Tuning Paillier

| Choice | Effect by itself |
| --- | --- |
| Fixed base with a 256-bit exponent and a 4 MiB table | 13 ms for the textbook's r^n to 32 multiplications, about 0.26 ms |
| Residues as two digits in base n | multiplication 8.0 to 5.1 µs |
| Barrett reduction on `math/big` | 7.5 µs; not kept |
| Mixed-radix packing | 105 values per residue instead of 102: 165 to 160 KB |
| Lagrange weights over their least common denominator, not 100! | shorter exponents; not measured separately |

Two choices favor Paillier: a 2048-bit modulus gives about 112-bit security, not 128, and the short
exponent is a stronger assumption than the standard one. `-paillier-bits 3072` matches the security
level. The Damgård–Jurik generalization was not built. Modulo n^3 it would shrink the upload to about
120 KB, below the lattice scheme's, with even slower arithmetic. No variant removes the trusted dealer
or the seconds per decryption share, which rule out a fresh key in every round.
