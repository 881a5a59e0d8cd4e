# B77: a copy's create and drop failed without the right to write beside its original

**Found by** a model tester, in the fix of W71. No release had it.

**How it showed.** With keys that may only read the original's folder, `index create` and `index drop` on a copy exited with a 403 after their commit had landed.

**Cause.** A copy notes in the original's marker that it has given up the index. That was meant to be left out where it is not allowed, but the storage reported a refused write as a failure that passes.

**Fix.** That write now tells a refusal from a failure, in a store and in a local folder. So does the note of a clone's drop. Other writes are as they were.

**Cost.** Without the note, only the table's own properties and guard say that it has given up the index. The local case has no test, since the tests may run as root.

**Test.** `test_a_copy_needs_no_right_to_write_beside_its_original`.
