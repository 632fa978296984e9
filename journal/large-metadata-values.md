# Large metadata values

A round's record lists every member's evaluation and update, and each layer repeats the outliers'
IDs. With 5,000 members and 500 layers it passed 10 MiB. etcd 3.4 commits such an entry, and then
refuses to read its own log, so no server restarts. Rejections, audit entries and schemas grow too.

| Option | Result |
|---|---|
| Compress the record | Not a bound: the largest record below still has 2.5 MB. |
| Every round record is an object | Not built. It adds an intent and a shard write to the close and the publication of every round, both on the path to the download, and leaves the other records unbounded. |
| Any value over 256 KiB is an object, behind the `MetadataStore` interface | Chosen. No caller changes, and a record of 600 members stays one transaction. |

One commit of a synthetic round record on three local servers, seven runs each. The machine had 32
cores and a load average of 100, so the times are upper bounds.

| Members, layers | JSON | Stored as | Median | Maximum |
|---|---|---|---|---|
| 600, 40 | 135 kB | A value | 68 ms | 81 ms |
| 5,000 with 64-character IDs, 40 | 1.7 MB | An object of 0.6 MB | 155 ms | 214 ms |
| The same, 500 with 300 outliers | 11.7 MB | An object of 2.5 MB | 357 ms | 560 ms |

Values were not the only way to a large entry. The transaction limit counted only written keys, and
archiving deleted up to 16,000 keys of up to 2.3 kB at once. The limit now counts every key.
