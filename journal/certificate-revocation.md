# Revoking a replaced machine

## Problem

A replaced machine's key opened every internal port, and so all metadata and updates, for up to 825
days. The authority's key is with the operator, and `cluster replace` sends nothing to the cluster.

## Options

| Option | Result |
|---|---|
| A new authority | Every kit and server would change. |
| A generation in the certificate | etcd cannot compare it, and existing certificates have none. |
| A list signed by the authority | OpenSSL then needs a list from the first start, which existing deployments lack. |
| Serial numbers in the replacement's address | Chosen. Addresses already reach every server, through etcd and without a quorum. |

etcd reads its revocation list at every handshake and compares only serial numbers, so each server
writes its own. The servers' ports compare them after the handshake and every 2 s.

The supervisor's port completes the handshake and answers 403 with the new address. Otherwise the old
machine could not learn why it is refused.

etcd's established client connections are not closed. That would need a restart of every member while
one is rejoining.

## Members

At first only servers checked the list. Whoever held the old key and could answer at its host name still
received members' credentials and updates.

| Option | Result |
|---|---|
| The list in each kit | Every replacement would need 600 new kits. |
| The list in the status, kept in the member's state | Chosen. The client compares the serial number before it sends a request. |

The periodic status request goes to a random server, since a member that prefers the old address would
otherwise ask only that machine. A restore keeps the authority, so it lists all of the source's certificates.
