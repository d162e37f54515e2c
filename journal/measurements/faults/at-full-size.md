# Runs at full size on separate machines

Status: latest.

## The questions

Five nodes at the peak take nearly all of one 32-core machine, and 14 million orders on five nodes with their archive filled its disk. So only separate machines can say:

1. How soon five nodes serve after a restore of 14 million orders from a bucket, and how much a total loss at the peak loses.
2. Whether 15 nodes in three zones hold the peak for 30 minutes with the archive on and 100 million orders retained, through the loss and rebuilding of a zone.
3. How much five and twenty nodes take, and what growth from five to fifteen costs at the peak.
4. Whether 320 nodes of one replica each settle the peak through the loss of a zone.
5. Five machines then refused requests after a kill, as an earlier run had not. Are the hosts to blame, or the latest changes to admission and the balancer?
