# Test tiers

## Problem

The only test run took 31 minutes on 32 cores, so most changes were checked against a few files that their author chose.

## Options

An audit hook counted the processes that each test started, over the first 2,128 tests (170 files) of a run on a busy machine.

| Option | Result |
|---|---|
| A tier per file | Only 50 files start no process at all. They hold 1,071 of the 1,582 tests that start none, so a third of those would be left out. |
| A marker on each cluster test | Not built. It changes most test files, and a missing marker silently slows the fast tier. |
| **Skip a test when it starts its first process** | All 1,582 run, with no list to maintain. The cost is the set-up before that process, such as provisioning. |

Functions with a case over 3 s are marked `slow`, and only the full run includes them. One fixture assumed that its servers had started,
and failed in its teardown after the skip.

A test that starts a process only to run a command also leaves the fast tier. That is intended: each start imports the package again.

## Connections identified by one address

`test_only_the_downloads_of_revoked_credentials_end` failed once on a busy machine. It searched all of the machine's connections for its own source
address, but Linux reuses a source port for different destinations: of 1,000 connections to 100 local listeners, 30 shared one. Another cluster's
connection could therefore look like the revoked download. That is the likely cause, though the failure was not reproduced. The test, and the
proxy that identifies an etcd member by its connection, now compare both addresses.

## A stall beside two other campaigns

With three pytest workers on seven cores, the campaign `lost_write` failed its limit with a stall of 19.6 s, and had no violation. Its tiny model's round took 4.3 s to compute,
against 0.7 s before the fault, so the servers lacked CPU time. The 10 s between the coordinator's election and that computation are not explained. The limit is unchanged.
