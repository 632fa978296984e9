# Proxies, other Pythons and other platforms

## The evaluation header

nginx refuses a header line over 8 KB, which a confusion matrix reaches at 63 classes. The client
took nginx's 400 for a refusal of the update, and deleted it.

| Option | Verdict |
|---|---|
| Compress the header | Not tried: 10,000 arbitrary counts do not fit in 8 KB in any encoding. |
| Put the evaluation in the file's `__metadata__` | Not tried: the server would have to read the body before it can refuse a stale update, and a curl member would have to edit the file. |
| Send it to `PUT /v1/evaluations` first, with only its scalars in the header | Chosen. The first evaluation of a version stands, so the server needs no change. |

An evaluation of up to 4 KB still travels whole, which saves a request. Above that, the content
digest covers only the scalars, so a retry with another matrix gets the receipt and not a conflict.

A response counts as a server's only if its code is known and matches its status. That is not enough
to delete an update: a proxy that strips a header makes the server answer `invalid_request`. Only the
codes that refuse the update itself delete it.

## Public certificates

Trusting the system's CAs by default would let any of them, and any intercepting proxy, impersonate
the servers of every existing kit. A kit for a reverse proxy needs its `server_urls` edited anyway,
so the same edit sets `trust_system_certificates`.

## "Broken pipe" on every retry

On Python 3.15.1 a cut upload never resumed. CPython leaves the failed write's error in OpenSSL's
per-thread queue, and reports it again whenever a socket would block. A handshake empties the queue,
which hides the fault from most programs; here the retry reuses the connection of a probe thread. The
client now starts a handshake on memory buffers before each request.

## Settings for members

They are read in the download's own metadata read and sent as a header, so they cost no request, and
are limited to 2 KB by nginx's buffer. Storing them with each version would give all members of a
version the same values, but version 0 would have none, and a wrong learning rate could not be
corrected until members had trained a round with it. The loop updates a dict in place. Yielding an
`int` subclass with an attribute would read better, but `torch.load` refuses a checkpoint that holds one.
