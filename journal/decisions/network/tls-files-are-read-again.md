# TLS files are read again, by one watch

Status: in force.

## The problem

Providers need a public certificate on the webhooks' port, and a program renews that every few weeks. A node read the files once. With a certificate of 70 s that was renewed in time, every delivery failed after 70 s, while `semel status` exited with 0 and the log was silent. Destinations' client certificates and authorities, `oauth.tls` and workers had the same fault. Only the node's own certificate had a warning.

## The design

Each table's files are one `LiveTls`. A connection takes its context from it when it opens, which is one volatile read, so a call does nothing new. One thread runs `TlsWatch`, which reads all the files each second, checks new contents, and swaps the contexts.

| Option | Verdict |
|---|---|
| Watch the folder for events | Kubernetes swaps a link two steps away from the file, certbot a link in another folder, and NFS sends no events. |
| Compare times and sizes | `cp -p` and equal sizes hide a change. The files are a few kilobytes, so their contents are compared. |
| Check the files, and then let Netty read them | They may change in between. `TlsContents` is one reading, which is checked and then used. |
| Key and trust managers that delegate | Resumed sessions would outlast a withdrawn authority. A new context has an empty cache. |
| Close open connections at a change | That puts at-most-once calls in doubt, for no gain at a renewal. So withdrawing an authority still ends with a rolling restart. |

## Attacks

- *The certificate is written before its key.* The JDK builds a context from a mismatched pair, and every handshake then fails. So the key must sign for the certificate.
- *A chain or bundle is read halfway.* Readers of PEM skip an unfinished block, so that is looked for. A file that ends between two certificates is valid, so contents must also stand still for a second. A writer that pauses for longer just there is believed until it goes on.
- *A node gets its new certificate before the new authority.* It would shut itself out at the next reconnection, so it waits.
- *A client certificate stands for an account.* This was not in the first plan. With no `account` setting, a retry is safe only under the certificate of the first attempt. After a swap, one destination has connections of both, and no call knows which it gets. Taking an equal subject for an equal account would be a guess. So the node keeps the old certificate and names the cure.
- *Warnings that never end.* Thirty days' notice would fire at each renewal of a 90-day certificate, and always for one of a day. The notice is at most a quarter of the lifetime, since programs renew with a third left.
- *An upgraded node does not start because of a stricter check.* The first reading is taken as before, and a flaw in it is a warning.

Not checked: that a new certificate names the right host. Of a file of authorities only the last to expire is watched, unless one has signed this end's certificate.

## Tests

`TlsWatchTest` has the bad files and the swapped link. `TlsRenewalTest` moves three running nodes to a new authority: peers, both ports, a destination and its token endpoint. The simulator has no TLS.
