# Every user of a machine could read a node's data

Status: fixed.

Fixed. **Found by** a model, testing from outside.

**How it showed.** Under the usual umask, a card's token lay in world-readable files. Only the systemd unit prevented that.

**Fix.** At each start, a node and a receiver's file journal give their folder the mode 0700 if every user may enter it. A mode that an operator has narrowed, such as 0750, stays.
A node does the same to `current`, since the folder itself may be a volume that it does not own.

**Other options.** A umask in `bin/semel` would miss existing folders, receivers, and nodes that are started without it. Modes on files would need RocksDB's help.

**Test.** `DataFolderTest.aFolderThatIsOpenToAllBecomesPrivate` and `FileJournalTest.aFolderThatIsOpenToAllBecomesPrivate`.
