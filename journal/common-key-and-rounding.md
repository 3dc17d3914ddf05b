# One common key, and a rounded body

## Problem

On a cellular link a round's time is its bytes. The ciphertext and the public key were 200 of a meter's 284 KB, and the size of a deal
follows that of the header. Two things were larger than they needed to be:

- Every slot had its own key of 1,016 coefficients. That took two key coefficients per header coefficient, and so a modulus of 93 bits.
- The low bits of every body value were noise.

## Decision

The slots share one long key and add a short one each, and the meter rounds its body. [cryptography.md](../docs/spec/cryptography.md#body) has
the construction. Policy format 3 selects both; formats 1 and 2 keep their parameters.

The figures are for 8 slots of 4,065 values, a roster of 40,000 of at most 50,000, and 500 stolen keys. Times are milliseconds: the lowest of
300 interleaved runs in one process, on a Zen 5 with AVX-512 and a load average near 100. Differences below about 8% are noise.

| | Ciphertext | Public key | Proof | Sum of the three | One share of a deal | Statement | Prover | Verifier |
|---|---|---|---|---|---|---|---|---|
| Neither | 156,601 | 43,009 | 24,617 | 224,227 | 154,537 | 1.3 | 4.6 | 0.65 |
| Common key alone | 135,113 | 34,305 | 23,593 | 193,011 | 111,777 | 1.5 | 4.0 | 0.55 |
| Rounding alone | 140,345 | 43,009 | 24,617 | 207,971 | 154,537 | 1.3 | 4.5 | 0.62 |
| Both | 118,857 | 34,305 | 23,593 | 176,755 | 111,777 | 1.6 | 4.3 | 0.58 |

The common key saves 31 KB, 28% of a share, and about a tenth of both sides' proof time, because the witness has 97 rows instead of 107.
Rounding saves 16 KB and no time.

## What it costs

- A refused total is a new ring-LWE instance of degree 256, with 159 bits against the primal attack in the reference set. Large rosters have too
  little noise for their modulus, so they keep independent keys. The default plan has a common key for 60,000 online meters of 450,000, and none for 80,000 of 600,000.
- The totals' variance rises by 15% in the reference set, and the norm that a dishonest meter can add to a slot by 9%.
- The proof limits an upload's total noise, which now includes the rounding error. The smallest fleet that `plan` accepts rose from about 1,310 to 1,500
  at epsilon 1, and from 15,400 to 16,900 for 45,000 parameters. The other limits in [plan.md](../docs/spec/plan.md#what-fits) did not move.

## What went wrong on the way

- **The first rule for the short keys was too weak.** It was fitted with an estimator that allowed the attacker twice as many samples as
  dimensions. That suffices at dimension 1,024, but at 256 the best attack takes nearly three times as many. With the cap lifted, the rule's boundary had
  130 bits, and some policies 132. The present rule has 136.6 bits on its boundary, and at least 137.8 in the 109 tested policies that have a common key.
- **A variance of `sigma^2 + 4^d / 10` did not bound the rounded noise.** Ties go to even, so the rounding cells have two widths, and the worst mask
  raises the variance slightly. For 44,544 values at sigma 10.68, the exact Chernoff bound was 2^-72.8 against a charged 2^-75.8. With `4^d / 9`
  the charge holds in every tested case, up to 100,000 values.
- **The statement grew from 3.5 to 5.3 MiB,** because every slot has its own public polynomials, each stored with its transpose. The transpose of a
  negacyclic product is the same product between two reversals, so none is stored now, and the statement takes 2.8 MiB. In one run each of
  `TestMeterStaysWithinMemoryLimit`, a gateway's anonymous memory peaked at 15.0 MiB, against 15.7 before both changes.
- **The noise checks would have passed a meter with too little noise,** since the rounding error adds up to 19% of variance. The simulator and the
  checker now measure the values before rounding.
- **The privacy argument gave the attacker too much.** A review found that the unrounded `c0` is an exact equation in `u`, because the rounded public key
  is a multiple of a step that exceeds `e0`. That was so before this change too, and no ciphertext contains the unrounded value. The argument now
  gives `c0` only to 4 bits above that step, and the flooding test counts the lower bits as noise.

## Options that lost

These were compared by calculation only.

| Option | Why not |
|---|---|
| One key for all slots | An exact total discloses the key, which opens the refused slots |
| The same public polynomials in every slot | The common key cancels in the difference of two slots, and the short keys alone would hide a meter's group |
| Slot keys of 512 coefficients for large rosters | They need two lanes again, and save little beyond the rounding |
| A common key for 9 to 16 slots | The gate's values would disclose more of the round's key than its limit |
| One more dropped bit | The wider bounds add that bit to the modulus again |
