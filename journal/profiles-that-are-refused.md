# Load profiles that are refused

## Problem

Three kinds of result cannot be foreseen before the homes upload, and were printed as the fleet's demand.

## Clipped groups

Homes of 6.4 kW under the default `--mean-load` gave 61% of their load. The norm of a slot's mean, less its noise, shows this: a group is omitted above 75% of the clip norm, which is a load of
about 3 kW by default. A lower limit would also catch the bias of a few large homes, but would refuse right results of equal homes. A later round starts from the clipped profile, and replaces it instead of being pooled with it.
Rounds after an unclipped one are not checked, because the noise of a small group can reach their smaller clip norm.

## Refused slots

One released group of 450 homes was scaled to all 1,200. The uploads outside the released groups are those of refused slots and of homes without readings, and only the latter should be scaled up.
A refused slot is below the release threshold, which bounds the former. The record lacks the threshold, but it is 200 plus 9 to 14.4 deviations of the noise in the plans that were tried.

| Option | Outcome |
|---|---|
| Never scale | Not built. Homes without readings would count as homes without load |
| Print the partial groups in `forecast` | Only with a flag. A job that adds up the rows would get a part of the demand |
| **Use the latest measurement that covers the fleet, or refuse** | A measurement in progress does not replace last year's forecast with a part of it |

## Short histories in a record of version 1

That record has no gaps, but absent days appear in the annual harmonics. Their norm exceeds a quarter of the mean day's if all homes have up to 180 days, and stays below it for six kinds of synthetic home with complete histories.
A fleet of only batteries exceeds it, so a flag overrides the refusal. Heat pumps with 270 days gave 94% of their load and were not detected, nor is a quarter of the homes with 60 days.
Refusing every such record would also refuse all right ones for up to 330 days.
