# A URL that was down for all hid one node's cut route to another

Status: fixed.

**Found by** a model, testing from outside.

**How it showed.** One of a destination's two `urls` was down. A primary then alone lost its route to the other. It kept its group, whose effects waited for as long as both faults lasted. Build e92b62ad does the same.

**Cause.** Heartbeats named the destinations whose probes failed, so every node's list was the same, and none reached less than another.

**Fix.** A destination with several URLs has an entry for each that fails, such as `shop (URL 2)`. `semel status` shows those names too.

**Cost.** Until all nodes are upgraded, the old name and the new ones do not compare, so a node is then judged only against peers that name the same URLs or none.

**Test.** `ReachScriptsTest.soDoesOneWhoseServiceHasAnotherAddressThatIsDownForAll`.
