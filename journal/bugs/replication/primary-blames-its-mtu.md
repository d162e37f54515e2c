# A primary blamed its network while its backups were only recovering

Status: fixed.

**Found by** a model, reading the code.

**How it showed.** In the simulator, four backups stopped and too few came back to finish recovery. The primary logged that its entries did not reach
others, and led nothing for a minute.

**Cause.** A backup that was up and took no entry for 6 s counted as one that entries do not reach. A recovering replica takes none.

**Fix.** A backup whose node says that it cannot lead counts only while it answers the primary.

**Cost.** None. A primary that hears no majority resigns by another rule.

**Test.** `BadLinkScriptsTest.aPrimaryDoesNotBlameItsNetworkWhileItsBackupsCannotRecover`.
