# The fires at full size, after the repair budget

## The question

Do intact streams keep flowing through both fires with 4,000 routers and 300,000 devices? One machine cannot say.
At 0.3 its largest ingress and its busiest host have a third of their load, and every role shares the same nearly full processors.
The data center's fire has passed on one machine at 0.2, and the region's has passed and failed at 0.3.

The method is fixed before the first run: 120 shards on 120 virtual machines with 565 cores, with 30, 40 and 70 ms between the regions, and the simulator's defaults. The seeds are new, from 880201 on. No run is dropped.
