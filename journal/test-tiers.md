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
