# The campaigns count a restore as a stall

- **Found by:** the traces of the [stalls on saturated cores](stalls-on-saturated-cores.md).
- **Symptom:** Long after its fault had been handled, a campaign measured a stall of 12.8 s, although a version was published every 4 s. On overloaded cores with two full disks, it measured 23.7 s.
- **Cause:** The workload's losing candidates restore the release, near version 27. That round applies no update, and nor does the next if all its bases are discarded. Only versions with an update
  count, so the limit of 15 s applies to three rounds, which the manual requires, and to any fault that falls into them.
- **Tried and reverted (9275118c):** Counting a single restore and its successor as progress. Chains of restores and 15 s without any version still failed, but its review showed that up to 45 s
  could then pass between two versions that apply updates. A replaced test must be as strict, so the measure is unchanged.
- **Open:** On overloaded cores, a campaign can fail for this reason alone.
