# The order of the tests

## Problem

The full run took 48 minutes on 32 cores: about 5 for the installation, and 43 for 6,047 tests on 11 workers. At its end, a few workers ran
the fault campaigns one after another while the others idled.

xdist's `worksteal` gives each worker an equal count of consecutive tests. An idle worker takes the last half of the longest queue, by count. A short queue
of long tests is therefore divided last, and each worker keeps two tests that nobody can take.

## Options

| Option | Outcome |
|---|---|
| One shared queue, longest test first | Not built. It needs recorded durations, and repeats the clusters that a module's tests share. |
| Every worker starts with campaigns | Not built. Eleven campaigns at once have under three cores each, and they limit the duration of stalls. |
| **Five workers start with the campaigns, and six with the other long tests** | Chosen. All other tests keep their order, and are stolen first. |

The installations of Python's and Debian's packages now overlap, and so do the static checks. Two runs of `apt-get` must not: in a container,
the hook of each `apt-get update` deletes the other's downloads.

## Simulation

xdist's own scheduler ran the collected tests with estimated, random durations, for eight seeds. These are no measurements.

| | Minutes above an even division | Most tests of `faults` at once |
|---|---|---|
| Order of the files | 2.7-6.3 | 9-11 |
| Long tests first | 0.1-0.5 | 4-5 |
