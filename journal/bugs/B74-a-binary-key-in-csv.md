# B74: the shell's own CSV is no batch by a binary key (open)

**Found by** a model tester of the clients.

**How it showed.** `--batch` with `--batch-key` of a binary column said that each example picks no row.

**Cause.** CSV output holds Base64, and a batch's cell is compared as quoted text, which stands for its own bytes.

**Fix.** None was built. Neither client knows a column's type when it reads the file. Both would have to ask for it, and raw keys such as `abcd`, which work today, are valid Base64 too. With both readings, a raw key that no row has could pick another row, which is worse than a refusal.

**Cost.** None.

**Test.** `test_a_binary_key_comes_back_from_csv` in `tests/client/test_keys.py` is expected to fail.
