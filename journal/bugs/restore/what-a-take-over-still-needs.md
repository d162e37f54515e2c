# A take-over has one hole beside old nodes, and two needless refusals

Status: open.

**Found by** a model that [tried take-overs](../../measurements/checks/trying-take-overs.md) on real nodes. None has a test yet.

| Seen | Cause | Left to try |
|---|---|---|
| An old node restarts between two rounds of the drain, and acknowledged orders are lost unnamed. This is mended for nodes of this version. | A node of c083cef6f does not say when its drain began, so the proof seems unbroken | Name the doubt whenever such a node takes part, or tell a restart by its status |
| A lone survivor under load delays the take-over by 2 minutes, and it is then refused | That node answers, and can never drain | Go on, and name the doubt, when the nodes that answer hold no majority |
| An HTTP/1 server at a lost node's address has the take-over refused | It passes for a node that cannot be asked | Tell a node from another server |
