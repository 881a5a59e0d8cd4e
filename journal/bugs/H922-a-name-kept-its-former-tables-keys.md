# H922: a name kept the keys of its former table

**Found by** a model tester, at 79f52bf0. Release 0.6.0 has it too.

**How it showed.** A REST catalog vended keys for each table's folder, without a prefix. After a swap, or a drop and a create, all queries got 503 for five minutes.

**Cause.** A name's clients outlived its table, and used their keys until a renewal was due.

**Fix.** That of [H761](H761-a-quiet-node-has-expired-keys.md).

**Test.** `test_a_name_does_not_keep_the_keys_of_its_former_table` in `tests/test_vended_keys.py`.
