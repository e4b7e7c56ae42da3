# Where the time goes at full size

## Question and method

At a tenth of the size, no connect fails beside slow machines any more. Only many machines can say whether that holds for the busiest service's 2,400 connects a second and for 4,000 replicas of the feed, and where a connect's time goes there.

Fixed before the run: `scenarios/data-center-fire.yaml` at scale 1, seed 111, once, with 120 shards on 126 virtual machines and 565 cores, real delays of 30, 40 and 70 ms between the regions, and `--profile`.
No machine is replaced for its steal time, because that is among the things to measure. The run is reported whatever it shows.
