# `diff --prune` omitted deletions beside a stale controller

- **Found by** a tester (a model), from reading the code after a similar bug of `import`.
- **Symptom.** Two controllers were cut off from the majority, and another admin had since created a service. 17 of 30 runs of `diff --prune` did not show its deletion.
- **Cause.** A dry run needs no quorum, and went to the first controller that answered. It required only the index that this identity file had seen.
- **Fix.** `diff` and `apply --dry-run` first ask every reachable controller for its index, and require the greatest. Then 0 of 30 runs omitted the deletion.
  A linearizable read was no option, because previews must work without quorum.
- **Cost.** One round trip, or up to 0.5 s beside a silent controller.
- **Test.** `TestDryRunAfterObserveNewestIndexRequiresThatIndex`.
