# Why the field round takes 20 s longer

`field.toml` took 257 s, against 237 s in release 39375743. With 6,000 meters, both took 230 s, so the difference comes with the number of segments.

The round ends with its fullest LTE-M segment, which needs about 3 s per online meter. The fullest of 75 segments had 50 meters, and that of 500 has about 58.
The release sealed once 0.3% of the roster or fewer had uploaded in a twentieth of the phase. At full size that is 105 meters, or two whole segments.
[Today's rule](sealing-on-the-roster.md) waits until no upload has arrived for 10 s, because 4% of the roster drop out.

The receipts' times of two runs with 6,000 meters were resampled to 500 segments, 30 times each, and both rules were applied to them. This is an extrapolation, and no run at full size.

| Rule | Uploads, s: the medians; the range | Charged meters that are cut off: the medians |
|---|---|---|
| 39375743 | 186 and 184; 176 to 194 | 51 and 54 |
| Today | 209 and 212; 188 to 227 | 0 and 0 |

So the 20 s buy the receipts of about 50 charged meters, as the promise of the seal requires. Nothing was changed.
