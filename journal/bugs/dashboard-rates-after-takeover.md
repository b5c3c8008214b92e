# The dashboard understated its rates after a takeover (PAGE-5)

Found by a model tester. For 30 s it showed 8.8 Mb/s from peers, for 33.7.

## Cause

It divided the increase of the counters by the whole window, including the time in which the process was a standby and counted nothing. A takeover in another group had the same effect.

## Fix

Each group's rate covers only the intervals at whose both ends one process was active. A standby shows no rate, and the cards name the period that they cover.

## Tests

In `web/test/dashboard.test.js`: "leaves its time as a standby out of the rates".

## Cost

The first seconds after a takeover are noisier.
