# Releases

| Tag | Commit | Note |
|---|---|---|
| v0.1.0 | dca548b0044d30da00059a5143874fc970e4d3fd | The baseline for later measurements. |
| v0.2.0 | b580d8f08ffbbb16bf528af490229ad44fb2b598 | |

## fb1ca4a against v0.1.0

`region-fire.yaml --scale 0.05`, each version with its own simulator. Four 8-core virtual machines ran one seed each, two of them the old version
first. Times are in ms, and latencies are p99 / p99.9 after the fire. Every run passed, and no connect failed.

| Seed | Warm, v0.1.0 | Warm, new | Cold, v0.1.0 | Cold, new | T3, v0.1.0 | T3, new | T4, v0.1.0 | T4, new |
|---|---|---|---|---|---|---|---|---|
| 31 | 165 / 276 | 130 / 283 | 241 / 312 | 165 / 268 | 3,626 | 2,666 | 841 | 794 |
| 32 | 171 / 249 | 174 / 561 | 229 / 299 | 227 / 609 | 3,627 | 2,633 | 823 | 806 |
| 33 | 161 / 278 | 127 / 194 | 219 / 260 | 159 / 211 | 3,610 | 2,670 | 850 | 770 |
| 34 | 118 / 265 | 134 / 246 | 154 / 190 | 171 / 257 | 3,622 | 2,666 | 821 | 876 |

At this scale the median warm p99 falls from 163 to 132 ms and the takeover is 1 s quicker. p99.9 does not improve, and seed 32's is twice as
long, for a reason that was not found. The differences that matter appear only [at full scale](congestion-collapse.md).
The controllers alone are compared in [the dial path](dial-path.md#against-v010).

A `holdfast dev` directory and an identity file written by v0.1.0 opened under d47e753, with an identical export.
