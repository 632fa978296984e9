# Old servers and rehearsals after a restore

## Problem

Up to 0.4, one command served for real restores and rehearsals, and both kept the authority and credentials. Four expected failures showed the
result: old servers acknowledged updates after a restore, a rehearsal did so at an old address, a revoked credential returned, and a reused path
linked a rehearsal to production. The command guessed its purpose from which servers answered and which addresses were reused.

## Design

- `backup rehearse` has its own authority and credentials. That removes the guessing, and lets `backup restore` always fence.
- A restore signs an order with the authority's key. A deployment that receives one of a later restore commits a permanent seal.
- Only a deployment that this very order sealed, and that no recorded restore follows, has a final access list. Otherwise the restore fails closed.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Whom does an order seal? | A list of deployment IDs misses a move that the directory does not know. "All but mine" lets an old order seal a later restore at a reused address. | Those whose own order has a lower first version. |
| A restore while production runs | Sealing by default: the rehearsal scripts of 0.4 would end production. | Refuse without `--seal-running`. |
| Production returns between a restore and its activation | The first implementation checked only in `backup restore`, and only for ready servers. A rehearsal in the manner of 0.4, prepared during an outage, then sealed production. | `cluster activate` refuses while any old server runs, even a paused one. |
| When to seal | At `cluster activate`: the final list would have to be applied to a loading cluster. | In `backup restore`, which writes the list into the backup's copy. |
| Answer of a sealed or suspended deployment | 401 ends the members' loops. Forwarding, as after a move, sends credentials through machines that may be stolen. | 503 with the reason. |
| A sealed deployment's newer data | Accepting its administrators, who may have been revoked since. | The authority's signature, for the backup routes only. |
| A repeated restore, after the first attempt has sealed | Taking the list as final again. The old servers cannot know whether the first attempt's servers ever ran. | Fail closed. |
| Revocations in a returning site's answer | Applying them: one stolen old machine could revoke everybody. | Log that the site runs. |
| An answer under a revoked certificate | The first implementation took its list, so a stolen machine could have added an administrator. | The restore refuses the certificate, and the new servers seal that machine. |
| Rounds during the suspension | Running them would apply a revoked member's pending update. | They wait. |

## Costs

Each metadata read includes one more key, and each HTTP worker watches it. A restored deployment makes about one connection attempt a second from each
server to each dead old address, for 825 days. Neither cost was measured. A returning site serves for the second or so until the order arrives. Only a lease
from outside the deployment could close that gap.
