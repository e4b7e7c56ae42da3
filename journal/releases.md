# Releases

| Tag | Commit | Note |
|---|---|---|
| v0.1.0 | dca548b0044d30da00059a5143874fc970e4d3fd | The baseline for later measurements. |
| v0.2.0 | b580d8f08ffbbb16bf528af490229ad44fb2b598 | |
| v0.3.0 | c26e195d42a503fc8e9dd830bf226d7a8d37e423 | The version is in `internal/version`, so a plain clone reports it. |
| v0.4.0 | 6cda8e4 | |
| v0.4.1 | 81af9fb9 | |
| v0.5.0 | The commit that adds this row | [Its runs at full size](proofs-at-full-size.md) did not pass. |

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

## 0331d5e against v0.1.0

`region-fire.yaml --scale 0.03`, each version with its own simulator. Three 8-core virtual machines ran one seed each, two of them the old version first.
Every run passed, and no connect failed. The columns are as above, and T3 is the slower of the two takeovers.

| Seed | Warm, v0.1.0 | Warm, new | Cold, v0.1.0 | Cold, new | T3, v0.1.0 | T3, new | T4, v0.1.0 | T4, new |
|---|---|---|---|---|---|---|---|---|
| 90 | 154 / 265 | 85 / 92 | 228 / 259 | 124 / 144 | 3,575 | 1,597 | 790 | 206 |
| 91 | 168 / 284 | 85 / 89 | 244 / 319 | 123 / 149 | 3,528 | 1,458 | 760 | 205 |
| 93 | 158 / 280 | 84 / 88 | 239 / 329 | 122 / 145 | 3,574 | 1,476 | 784 | 203 |

[The comparison with v0.2.0](v0.3-measurements.md) is at scale 0.1.
