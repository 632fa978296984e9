# Explicit activation

## Problem

`first-start.marker` let an empty server found a cluster. It was copied with its directory, so
[unused copies formed a second cluster](bugs/unused-copies-form-second-cluster.md), with version 0 and the original credentials.

## Options

Only the last was built. The others fail by argument.

| Option | Result |
|---|---|
| A one-time token in the directory | It is copied too. |
| An epoch that members send | Unused copies have the same epoch. |
| A command with the administrator's credential | Restored and moved directories have no hash of it, and a recorded request could be replayed. |
| A command that signs each process's nonce with the authority's key | Chosen. Every directory of every release has `ca.pem`. |

## Design

An empty server draws a nonce and waits, until either a peer reports that it has had a quorum, or the signed nonce arrives. The first
event cancels the wait for the other, so a rejoin and a founding never overlap. A signature only creates what the marker used to:
a founding disk record, or an empty SQLite file. All later checks of the disk are unchanged.

The 503 names the command, so an operator who has recopied a directory will run it. The command therefore records each nonce in `authority/`
before it sends the signature. Once the record covers a majority, no other process is signed for under those names. That also keeps a wiped
founder from voting again under its member ID. A missing record counts as unknown, and needs `--never-started`.

Before the record, a signed request makes each founder store its nonce in its data directory, and the record holds that one. The server deletes
the file once it has metadata, and before it votes or answers. So a server that presents a recorded nonce has never served, and
[a restart is not mistaken for a lost disk](bugs/interrupted-activation-refuses-restarted-servers.md). The file permits nothing by itself: each signature still names the process.

A majority suffices, since a move may reuse the addresses of running servers. The command waits 3 s for the others, which saves their rejoin.

## Wrong guesses

- Recognizing older directories by their format version made a deleted record count as unused. Provisioning now writes an empty record.
- The wait first came after the confirmation of the server list. A lone server of a 0.1 directory then offered no nonce, and named no command.

## Limits

- A copy of `authority/` from before the activation can activate again while no server with data answers. It sees exactly what the first command saw.
- A disk image from between a server's preparation and its founding can be activated again, if no command has seen the cluster run since. It is the same
  as a restart at that point. An image of a founder from before its first quorum has always been such a case.
