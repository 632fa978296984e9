# Connections without a credential

**Each listener accepts its own connections, and buffers the first header before aiohttp sees it.**

## Problem

100 connections with unfinished headers held 3 GB for minutes, and idle connections could take every
descriptor. aiohttp limits each header field and their number, but not their sum, and the released
client sends a confusion matrix of up to 150 kB in one field. Its keep-alive timeout is the only
timeout before the first request, and must stay long for members.

## Decision

- Lowering the field limit would break the released client, so the sum is limited instead.
- Counting bytes inside aiohttp's protocol cannot tell a header from the body that follows it without
  reading a private field. Buffering up to the blank line needs none.
- A connection gets one response until it authenticates, so later headers need no second limit.
- The oldest waiting connection is evicted, at a bounded rate, and new ones wait in the kernel's
  backlog meanwhile. Refusing new ones would let idle connections lock members out.

**What failed:** closing after one response made every readiness probe a new TLS handshake, which a
test of connection reuse caught under load. Probes now carry the credential, and a worker keeps the
connection if it has accepted that credential before.

## Limits per server

A member's concurrent requests are byte-range locks on one file, which the kernel releases when a
worker dies. Counters in shared memory would leak the slots of a killed worker.
