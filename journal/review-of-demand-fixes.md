# Review of the demand's fixes

An independent tester read the fixes of measurements and demand, and tried them on other inputs.

| Trial | Result |
|---|---|
| Four linear kinds of home, 14 mixes of histories and 13 seasons, and four synthetic kinds in six seasons, without noise | [Mixed and very short histories](bugs/mixed-histories-biased-demand.md) were wrong. Sunshine, heat and frost remain an open bug |
| Six servers and 1,200 homes: mixed histories, large homes, five refused slots, and no weather | Each gave a wrong demand, and is now right or [refused](profiles-that-are-refused.md) |
| An upgrade from 39375743 after measuring 90, 180, 270 and 400 days of readings | The first two are refused, the third is 6% too low, and the last is right |
| 1,933 uploads of random readings up to 1e30, with random gaps, periods and mean loads | All stayed within their norm |
| A check of `quality` that failed now and then | The check assumed untrained weights of zero, which are random. With zeros, 6 of 6 runs were within one deviation of the noise |

Not tried: faults during a measurement, other files for `--total`, and the dashboard in a browser. Solar roofs that are measured without any irradiance get no response to sunshine, and nothing refuses that.
