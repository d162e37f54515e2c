# One class's rename changed an object of another

Status: fixed.

**Found by** a model, testing from outside.

`Order` renamed `amount` to `total`. A nested `Refund` with no amount carried a `total` in its map, and read back with that as its amount.

**Cause.** [The note of a rename](rollback-and-rename-undo-a-zero.md) hashed only the two names, on the wrong guess that a pair of names means the same throughout a record.

**Fix.** A note holds either for the outermost object or for the nested objects of one class, whose name is in the hash. Simple names would not do, since `Order.Line` and `Refund.Line` share one. A nested class that is itself renamed along with its field is read [as if it had no note](rename-without-the-map-undoes-a-zero.md).

**Test.** `NothingIsDroppedTest.aRenameTouchesNoObjectOfAnotherClass`.
