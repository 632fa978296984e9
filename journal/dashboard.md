# Dashboard

## Problem

Every server must serve a dashboard behind authentication, with no external assets, that stays quick
at 600 members and 1,000 rounds, also for a member on a 2 Mbit/s link.

## Design

These were chosen by argument; the alternatives were not built.

- **Static files over the public API**, not server-rendered pages. There is no second access check
  to get wrong, and the public routes cannot leak data because they have none.
- **A bearer credential in session storage**, not a cookie. A cookie needs sessions shared between
  servers and CSRF protection on every administrative route. The cost is that a script injection
  could read the credential, so the policy enforces Trusted Types with no policy allowed, and the
  code builds only DOM nodes. Each server is its own origin, so changing servers needs a new sign-in.
- **Own SVG charts**, about 280 lines, not a vendored library. Two chart types were needed, with a
  keyboard cursor and no inline styles.
- **A mean line with a range band** when a point would be narrower than 4 pixels. Sampling or
  smoothing alone would hide the one-round dips and slow rounds that an operator looks for.

## Load time

`benchmarks/dashboard.py`, member credential, empty cache, 2 Mbit/s and 50 ms. The first two rows are
single runs and the last is the median of three. They were not alternated; the emulated link, not
the busy machine, set these times.

| Milliseconds (kB) | Overview | Members | Layers | Cluster |
|---|---|---|---|---|
| Every page loads everything | 6,540 (1,454) | 6,422 (1,454) | 6,446 (1,454) | 6,340 (1,454) |
| Each page loads only its own data | 5,865 (1,334) | 1,976 (360) | 1,480 (238) | 776 (87) |
| Summaries and static files also compressed | 2,129 (363) | 1,848 (309) | 1,322 (188) | 658 (37) |

On loopback the first version took 460 to 770 ms and the last 390 to 780 ms, a tie on a machine with
a load average of 40 to 65. Timing on loopback alone would have shown no problem. What remains is the
report, 150 kB uncompressed, of which the members page loads two.

## What a realistic history showed

- On `wabash` the published worst 10% was 86.8%, and 84.4% with absent members' last known values.
  The eight lowest members were all absent. The overview therefore shows both figures, and the
  histogram and the table include absent members.
- The first members table was mostly dashes, since 63% of the rows were absent members. Those cells
  are now empty, and the row links to the report that the member last evaluated.
- The first outage notice marked the whole page as stale when only the reports failed, while a server
  could not index its archive. The two cases now have separate messages.

Generating that history by training takes about 7 minutes, and with random learning curves 50 s
(`tests/support/history.py`). Tests and the benchmark use the curves.

## Outages

One loop used to load the status and then the reports, and navigation cancelled it. Without a majority
a status request hangs, so a user who kept changing pages never saw one fail. The status now has its own
loop. A shorter timeout was not built, since a slow link could then never load the status. Instead, the
page withdraws the old status after 2 s and keeps waiting.

## Events

The audit log has most events, but members cannot read it, and it has times instead of rounds. Each
summary therefore records the conditions of its round, and the page compares neighbours. The change of
`member_count` alone would miss a revocation in a round in which another member joins, hence
`revoked_member_count`. The members' settings can take 2 kB, so a summary has only their digest.
